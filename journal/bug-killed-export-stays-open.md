# Killed export stays open

Found by an independent model-run test of 965defd.

## Symptom

A killed export stays listed as open; a renamed volume's latency is shown under its old name.

## State

Open. No fix has been attempted.

## Test

`tests/bugs/backup/killed_export_stays_open.py`, `tests/bugs/clients/renamed_volume_keeps_old_name.py`.
