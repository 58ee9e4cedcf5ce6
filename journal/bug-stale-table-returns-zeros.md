# Stale table returns zeros

Found by an independent model-run test of 965defd.

## Symptom

One node is restored from files copied while it ran. Reads return zeros, `fsck` is clean, and repair spreads the zeros.

## State

Open. No fix has been attempted.

## Test

`tests/bugs/disks/stale_table_returns_zeros.py`, `tests/bugs/disks/stale_table_returns_zeros.py --backup table`.
