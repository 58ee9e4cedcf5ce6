# Queued writes survive revert

Found by an independent model-run test of 965defd.

## Symptom

`volume unlock` applies a dead guest's queued writes to a reverted or detached volume. No fault.

## State

Open. `experiments/queued-write-stamps.patch` reads `refused_epoch` at submission. It passes both scripts 3 of 3, and awaits the full test suite.

## Test

`tests/bugs/clients/queued_writes_survive_revert.py`, `tests/bugs/clients/queued_writes_survive_revert.py --detach`.
