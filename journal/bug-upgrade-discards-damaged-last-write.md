# Upgrade discards damaged last write

Found by a model-run review of the journal of 965defd.

## Symptom

The upgrade from 0.1.0 discards a damaged last write, which is then lost.

## State

Open. No fix has been attempted.

## Test

`tests/bugs/disks/upgrade_discards_damaged_last_write.py`.
