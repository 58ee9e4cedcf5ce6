# Overlapping rebuilds diverge

Found by an independent model-run test of 965defd.

## Symptom

Overlapping `controller rebuild` commands stop all replica set changes for good.

## State

Open. No fix has been attempted.

## Test

`tests/bugs/recovery/overlapping_rebuilds_diverge.py`.
