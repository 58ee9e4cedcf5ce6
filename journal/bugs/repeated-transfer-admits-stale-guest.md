# A transfer after its source's failure admitted the stale guest

Found by an independent model-run test of earlier fixes.

## Symptom and cause

A regression of [keeping a replacement's transfer](first-write-after-failover-cancels-transfer.md). The replacement became the source although the
destination's connection belonged to the failed source's guest, so both guests wrote.

## Fix

The source is replaced only if the destination did not have the volume open at the command. Cost: if it did, a replacement's first write cancels its own transfer.

## Test

`tests/bugs/clients/repeated_transfer_admits_stale_guest.py`, which failed before the fix.
