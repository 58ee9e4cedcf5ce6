# Invalid values

Found by an independent model-run test of 965defd.

## Symptom

A huge duration aborts the command, and `--quota 0.5` means no quota.

## State

Open. No fix has been attempted.

## Test

`tests/bugs/access/invalid_values.py`.
