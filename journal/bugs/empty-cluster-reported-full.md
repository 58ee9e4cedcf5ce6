# An empty cluster is reported full if its quotas overcommit a filesystem

Found by an independent model-run test: three nodes of 16 GiB on a filesystem of 24 GiB were `full` with 1 MiB stored.

## Cause

`status` subtracted the bytes that a node's share of the filesystem lacks from its available space. But that figure is the smaller of its free slots and its spare rows,
and an empty node has granted most rows to its partners. The same subtraction took the write limit to zero if over 33 nodes shared a filesystem of one quota's size.

## Fix

The write limit keeps its fraction of the lowered capacity, and the available space is at most what remains below it.

## Cost

On such a filesystem, the available space can include slots that are kept for missing copies. A node that refuses writes is still reported.

## Tests

`tests/bugs/pressure/empty_cluster_reported_full.py`, and `status::filesystems` in the client.
