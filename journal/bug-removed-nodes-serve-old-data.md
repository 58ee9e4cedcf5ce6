# Removed nodes serve old data

Found by an independent model-run test of 965defd.

## Symptom

Two removed nodes return while the controllers are down, and serve old data.

## State

Open. No fix has been attempted.

## Test

`tests/bugs/recovery/removed_nodes_serve_old_data.py`.
