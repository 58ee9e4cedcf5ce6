# A forced restore dropped the attachments since a rebuild

Found by an independent model-run test of the fixes for stale guests.

## Symptom and cause

The [merge of a backup's restrictions](restore-forgets-failover.md) omitted `rebuild_takeovers`, so a stale guest overwrote data.

## Fix

For each rebuild, the restore keeps the entry with more writers. Cost: an unlock may need to be repeated.

## Test

`tests/bugs/clients/restore_forgets_takeover_after_rebuild.py`, which failed before the fix.
