# Restored nodes block the controllers' restore

Found by an independent model-run test of the operator's tools; 0.2.0 does not have it.

## Symptom

All data directories returned to one backup, with their witness files left and the controllers empty. `controller restore --force` said that no node had a cluster map.

## Cause

Every node had detected its rollback and given up its incarnation. The rebuild ignored such nodes, and lost controllers issue no incarnation.

## Fix

The rebuild merges the state of a node without an incarnation. That node counts in no majority, so the command needs `--force`, and `group rebuild` follows.

With only that change, the volume gave `EIO` after an immediate `group rebuild`, which cannot see a lost member before its node has registered again.
The command therefore waits for these registrations.

## Cost

The command can take 10 s longer.

## Test

`tests/bugs/recovery/restored_nodes_block_controller_restore.py`.
