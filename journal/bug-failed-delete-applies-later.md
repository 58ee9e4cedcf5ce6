# Failed delete applies later

Found by an independent model-run test of 965defd.

## Symptom

`volume delete` reports failure, and the volume is deleted later.

## State

Open. No fix has been attempted.

## Test

`tests/bugs/backup/failed_delete_applies_later.py`.
