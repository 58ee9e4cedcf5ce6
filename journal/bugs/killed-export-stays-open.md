# Killed export stays open

Found by an independent model-run test of 965defd.

## Symptom

A killed export stays listed as open; a renamed volume's latency is shown under its old name.

## Cause

Only commands on the volume removed the record of a client that had exited. A volume's counters had the name from the
gateway's first open.

## Fix

The leader's tick ends the records of a session that is no gateway's, has closed its connection and has been silent for 4 s.
Counters take the name from the cached catalog.

## Test

`tests/bugs/backup/killed_export_stays_open.py` and `tests/bugs/clients/renamed_volume_keeps_old_name.py`.

## Cost

None.
