# A lowered quota is never met

Two finds of independent model-run tests of 4b6a304. 965defd has both.

## Symptom

- At the lowest accepted quota, an idle node kept its excess and said that no node had free space, beside three empty ones.
- After clones' trims had grown a node's table, its files stayed at 27 MiB with a quota of 20 MiB.

## Cause

Such a node has a write limit of 0. It would be empty after the move of its last copies, so no receiver could be less full (R13).
Groups with only tombstones [moved](full-node-keeps-empty-groups.md) only once no copy was left.

## Fix

A node that lacks space and has a write limit of 0 offers all its groups to nodes below high water. A receiver needs space for new blocks,
so two such nodes exchange nothing.

## Cost

Such a node also moves groups that hold only tombstones, which was not measured.

## Test

`tests/bugs/recovery/min_quota_node_keeps_groups.py` and `tests/bugs/pressure/tombstone_groups_never_relocate.py`. Both failed before
the fix. The second has half the clones of the script that first showed the bug, and a quota of 16 MiB.
