# Documented timeouts

Found by an independent model-run test of 965defd.

## Symptom

Three documented time limits do not hold.

## State

Open. No fix has been attempted.

## Test

`tests/bugs/clients/documented_timeouts.py`.
