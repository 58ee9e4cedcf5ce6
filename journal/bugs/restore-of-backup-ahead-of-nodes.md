# Restore of a backup that is ahead of the nodes

Found by an independent model-run test of 4b6a304. 965defd has it too.

## Symptom

All nodes were returned to one consistent image, and the controllers' backup was saved after later drains. `controller restore`
succeeded, and 128 of 128 blocks read as zeros, with health `ok` and a clean `fsck`. A backup saved after a later flatten
zeroed the clone in the same way.

## Cause

The backup was one more copy in the merge. But a new replica set, or a volume without its parent, is valid only on disks that hold
the blocks which were copied for it.

## Fix

The survey merges the nodes first. It refuses, before any change and also with `--force`, a backup that has a later replica set with
a reachable member, or a later parent, than every reachable node. The message names `controller rebuild`, which keeps the data.

Ignoring only those entries was rejected: the same backup can remove the drained nodes or delete the parent.

## Cost

Without a rollback, the restore is also refused if the only nodes that know the completion are unreachable.

## Test

`tests/bugs/recovery/restore_with_newer_map_returns_zeros.py` and `restore_with_later_flatten_returns_zeros.py`. Each failed before
the fix and passed 3 of 3 runs with it.
