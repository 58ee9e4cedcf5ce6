# Failed revert locks gateway

Found by an independent model-run test of 965defd.

## Symptom

A forced revert says that it has not run, but has locked the gateway.

## State

Open. No fix has been attempted.

## Test

`tests/bugs/backup/failed_revert_locks_gateway.py`.
