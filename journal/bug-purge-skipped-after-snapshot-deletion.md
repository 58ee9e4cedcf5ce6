# Purge skipped after snapshot deletion

Found by an independent model-run test of 965defd.

## Symptom

Tombstones are not purged after their snapshot's deletion.

## State

Open. No fix has been attempted.

## Test

`tests/bugs/pressure/purge_skipped_after_snapshot_deletion.py`.
