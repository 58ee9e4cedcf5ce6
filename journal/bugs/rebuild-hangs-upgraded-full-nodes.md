# A controller rebuild hangs upgraded full nodes

Found by an independent model-run test of the operator's tools.

## Symptom

Nodes with 64,000 groups had filled filesystems of 50 MiB under 965defd. After the upgrade and `controller rebuild`, no read was answered,
and the command failed each time.

## Cause

The rebuild's revisions and epochs grew the map beyond the snapshot area of 1 MiB. A node that was full at its upgrade could never allocate
the [snapshot files](journal-snapshot-stops-full-nodes.md), so its journal waited for space, and every reply waited for the journal.

## Fix

A snapshot that exceeds the allocated space is stored with DEFLATE. What a rebuild adds is the same in each group's entry, so it compresses well.
The files still grow once there is space. Taking the space from the recovery reserve was rejected, because overwrites and write-back depend on it.

## Test

`journal::tests::recovers_snapshot_that_exceeds_allocated_space` in `qblock-node`. The script that found the bug passes too;
it needs an executable of 965defd, which CI lacks. From 0.1.0 it showed no bug with 44,000 and 48,000 groups, and that release refuses 52,000.

## Cost

A dependency on `miniz_oxide`. Such a snapshot is compressed on the node's thread. One that does not fit even then still waits for space. `stores_incompressible_snapshot_*` is the expected failure.
