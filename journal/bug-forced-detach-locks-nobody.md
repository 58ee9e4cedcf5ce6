# Forced detach locks nobody

Found by an independent model-run test of 965defd.

## Symptom

`volume detach --force` succeeds and locks the wrong gateway, and the guest keeps writing.

## State

Open. No fix has been attempted.

## Test

`tests/bugs/clients/forced_detach_locks_nobody.py`.
