# Queued writes survive revert

Found by an independent model-run test of 965defd.

## Symptom

`volume unlock` applies a dead guest's queued writes to a reverted or detached volume. No fault.

## State

Fixed. A request reads `refused_epoch` at its submission, so an unlock applies only to later requests.

## Test

`tests/bugs/clients/queued_writes_survive_revert.py`, `tests/bugs/clients/queued_writes_survive_revert.py --detach`.
