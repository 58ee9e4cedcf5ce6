# Snapshot blocks healthy writes

Found by an independent model-run test of 965defd.

## Symptom

A failed snapshot blocks writes to healthy groups for 50 s, and blames the controllers.

## State

Open. No fix has been attempted.

## Test

`tests/bugs/backup/snapshot_blocks_healthy_writes.py`.
