# Old controller disk never rejoins

Found by an independent model-run test of 965defd.

## Symptom

A controller restored from an image never votes again.

## State

Open. No fix has been attempted.

## Test

`tests/bugs/recovery/old_controller_disk_never_rejoins.py`.
