# Snapshot during controller outage

Found by an independent model-run test of 965defd.

## Symptom

If the controllers fail during a snapshot, the attached volume's writes get `EIO`.

## State

Open. No fix has been attempted.

## Test

`tests/bugs/history/snapshot_during_controller_outage.py`.
