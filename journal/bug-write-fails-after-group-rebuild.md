# Write fails after group rebuild

Found by an independent model-run test of 965defd.

## Symptom

After `group rebuild`, a 4 KiB write changes the other 60 KiB of its block.

## State

Open. No fix has been attempted.

## Test

`tests/bugs/recovery/write_fails_after_group_rebuild.py`.
