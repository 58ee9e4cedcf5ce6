# A past stall of the controllers made a write skip their witness

Found by an independent model-run test of the [controllers' witness tables](restored-node-votes-despite-gateway.md).

## Symptom and cause

Only a fast batch reset a destination's slow time. 15 idle seconds after a pause, a write with two votes was thus acknowledged before the controllers
had its positions. A crash and one restored node then lost it.

## Fix

The slow time also ends after one idle second. Cost: an occasional writer waits up to 1 s for a destination that stays slow.

## Test

`tests/bugs/history/past_stall_skips_controller_witness.py`, which failed before the fix.

## Later

Gateways and controllers no longer store positions: see [certificates](../certificates.md).
