# Rebuild forgets open volume

Found by an independent model-run test of 965defd.

## Symptom

After `controller rebuild`, an open volume is reverted without `--force`.

## State

Open. No fix has been attempted.

## Test

`tests/bugs/recovery/rebuild_forgets_open_volume.py`.
