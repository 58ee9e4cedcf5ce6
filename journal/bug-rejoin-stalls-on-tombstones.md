# Rejoin stalls on tombstones

Found by an independent model-run test of 965defd.

## Symptom

A replaced disk does not finish its catch-up when its groups hold tombstones.

## State

Open. No fix has been attempted.

## Test

`tests/bugs/pressure/rejoin_stalls_on_tombstones.py`.
