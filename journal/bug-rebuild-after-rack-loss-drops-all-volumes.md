# Rebuild after rack loss drops all volumes

Found by an independent model-run test of 965defd.

## Symptom

One rack with the controllers loses its disks and starts first. `controller rebuild` succeeds and drops every volume, although each block has two intact copies.

## State

Open. No fix has been attempted.

## Test

`tests/bugs/recovery/rebuild_after_rack_loss_drops_all_volumes.py`.
