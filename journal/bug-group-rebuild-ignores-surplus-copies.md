# Group rebuild ignores surplus copies

Found by an independent model-run test of 965defd.

## Symptom

`group rebuild` returns zeros although a running node has every block.

## State

Open. No fix has been attempted.

## Test

`tests/bugs/recovery/group_rebuild_ignores_surplus_copies.py`.
