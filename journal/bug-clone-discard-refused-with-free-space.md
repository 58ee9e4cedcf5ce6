# Clone discard refused with free space

Found by an independent model-run test of 965defd.

## Symptom

A clone's discard that needs 85 KiB gets `ENOSPC` with 22 MiB free, in 3 of 4 runs.

## State

Open. No fix has been attempted.

## Test

`tests/bugs/pressure/clone_discard_refused_with_free_space.py`.
