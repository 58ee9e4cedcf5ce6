# Unavailable group blocks volume

Found by an independent model-run test of 965defd.

## Symptom

Requests for one unavailable group block the volume's other blocks, and their timeouts add up.

## State

Open. No fix has been attempted.

## Test

`tests/bugs/history/unavailable_group_blocks_volume.py`.
