# The scrub and `fsck` miss damaged superblocks

Found by an independent model-run test of earlier fixes.

## Symptom and cause

`verify_log` reads no superblock. On idle nodes, both copies were damaged in turn with a clean `fsck` after each, and reads gave `EIO` after a restart.

## Fix

Open; none was attempted. `verify_log` should read and rewrite both copies.

## Test

`tests/bugs/history/scrub_misses_damaged_superblocks.py`, an expected failure.
