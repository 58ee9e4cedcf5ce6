# Rolled back controllers reuse volume id

Found by an independent model-run test of 965defd.

## Symptom

Restored controllers start before the nodes. A volume disappears, and a new one reads its data.

## State

Open. No fix has been attempted.

## Test

`tests/bugs/recovery/rolled_back_controllers_reuse_volume_id.py`.
