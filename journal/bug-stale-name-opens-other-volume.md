# Stale name opens other volume

Found by an independent model-run test of 965defd.

## Symptom

A gateway that was cut off during a rename reads and writes the wrong volume, also after the partition.

## State

Open. No fix has been attempted.

## Test

`tests/bugs/backup/stale_name_opens_other_volume.py`, `tests/bugs/backup/stale_name_opens_other_volume.py --with-node`.
