# Removing a drained node loses the last copies

Found by an independent model-run test of b1461b5.

## Symptom and cause

All members had lost their disks, and a drained node had the last copies. `status` called its removal safe, and the removal needed no `--force`. Both looked only at the node's own groups.

## Fix

While any group has no majority, the controllers refuse every removal without `--force`, and `status` says to keep a drained node. Any node can have surplus or cached copies of that group.

## Cost

A node without such copies also needs `--force` during the outage.

## Test

`tests/bugs/recovery/drained_node_removal_loses_last_copy.py`, which failed before the fix.
