# Invalid values

Found by an independent model-run test of 965defd.

## Symptom

A huge duration aborts the command, and `--quota 0.5` means no quota.

## Cause and fix

`config set` parsed its value after the command line, and so exited with 1. The duration parser panics when nanoseconds carry
into `u64::MAX` seconds, so more than 18 digits are refused. A size with a nonzero digit that rounds to 0 is refused. No cost.

## Test

`tests/bugs/access/invalid_values.py`.
