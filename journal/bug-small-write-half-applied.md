# Small write half applied

Found by an independent model-run test of 965defd.

## Symptom

With one member full and one silent, an 8 KiB write is half applied and gets `EIO`.

## State

Open. No fix has been attempted.

## Test

`tests/bugs/history/small_write_half_applied.py`.
