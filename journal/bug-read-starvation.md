# Read starvation

Found by an independent model-run test of 965defd.

## Symptom

A read of a block that is being overwritten starves, for up to 60 s and `EIO`, with all nodes up.

## State

Open. No fix has been attempted.

## Test

`tests/bugs/history/read_starvation.py`.
