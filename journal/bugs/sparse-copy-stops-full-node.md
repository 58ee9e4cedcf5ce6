# Sparse copy stops full node

Found by an independent model-run test of 965defd.

## Symptom

A node whose files were copied sparsely exited when its filesystem filled up.

## Cause

The store counted its files' lengths as allocated, but a start allocated only a missing end.

## Fix

Each start allocates the whole of each file. If the filesystem refuses that, the node logs a warning and starts, because a full XFS or
ZFS can also refuse a range that is allocated. A sparse copy on a filesystem that is smaller than the files' lengths can therefore
still exit at a write.

## Test

`restore::overwrites_on_full_filesystem_after_sparse_copy` in `crates/qblock-store/tests/store/`; `tests/bugs/disks/sparse_copy_stops_full_node.py`.

## Cost

One `fallocate` per 64 MiB at each start.
