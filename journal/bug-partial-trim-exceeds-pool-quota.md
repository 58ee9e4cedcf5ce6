# Partial trim exceeds pool quota

Found by an independent model-run test of 965defd.

## Symptom

Small trims grow a full pool until other pools get `ENOSPC`.

## State

Open. No fix has been attempted.

## Test

`tests/bugs/backup/partial_trim_exceeds_pool_quota.py`.
