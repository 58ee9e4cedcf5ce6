# Drain ignores large discard

Found by an independent model-run test of 965defd.

## Symptom

`drain` returns before a large discard, which then erases a later acknowledged write.

## State

Open. No fix has been attempted.

## Test

`tests/bugs/clients/drain_ignores_large_discard.py`.
