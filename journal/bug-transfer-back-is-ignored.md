# Transfer back is ignored

Found by an independent model-run test of 965defd.

## Symptom

`volume transfer` takes a migration back for a withdrawal, and a withdrawal for a permission.

## State

Open. No fix has been attempted.

## Test

`tests/bugs/clients/transfer_back_is_ignored.py`.
