# Fsck misses damaged log

Found by an independent model-run test of 965defd.

## Symptom

`fsck`, and probably the scrub, miss damage to writes that are still in the log.

## State

Open. No fix has been attempted.

## Test

`tests/bugs/recovery/fsck_misses_damaged_log.py`.
