# Revocation lost by rebuild

Found by an independent model-run test of 965defd.

## Symptom

Empty controllers confirm a revocation, and the rebuild discards it.

## State

Open. No fix has been attempted.

## Test

`tests/bugs/access/revocation_lost_by_rebuild.py`.
