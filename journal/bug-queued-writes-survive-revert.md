# Queued writes survive revert

Found by an independent model-run test of 965defd.

## Symptom

`volume unlock` applies a dead guest's queued writes to a reverted or detached volume. No fault.

## State

Open. No fix has been attempted.

## Test

`tests/bugs/clients/queued_writes_survive_revert.py`, `tests/bugs/clients/queued_writes_survive_revert.py --detach`.
