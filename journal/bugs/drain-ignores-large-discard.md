# Drain ignores large discard

Found by an independent model-run test of 965defd.

## Symptom

`drain` returned before a discard above 32 MiB, which then erased a later acknowledged write.

## Cause

Only the stripes that such a discard had already started counted as pending requests. `close` had the same gap.

## Fix

The discard is a pending request from its first poll until it and all its started parts have ended, also if its future is dropped. It
creates its barrier for earlier requests before it joins them, so it does not wait for itself, and needs no separate lock against other large discards.

## Test

`tests/bugs/clients/drain_ignores_large_discard.py`, and `partial_writes::drains_large_discard` in the simulator.

## Cost

None known.
