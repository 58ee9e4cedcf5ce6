# No space for missing copies

Found by an independent model-run test of 965defd.

## Symptom

A cluster that fills while a node is down leaves no space for the third copies.

## State

Open. No fix has been attempted.

## Test

`tests/bugs/pressure/no_space_for_missing_copies.py`.
