# Stale table returns zeros

Found by an independent model-run test of 965defd.

## Symptom

One node was restored from files copied while it ran, `store.table` first. Reads returned zeros, `fsck` was clean, and repair spread the zeros.

## Cause

Recovery detected only a table that was newer than the log. A patch logs only the checksums of its pages, and took the others from
whatever row the table had. In a free or older row those pages count as zeros, which nothing reads or verifies.

## Fix

A compaction that writes to the table then writes the log's new tail to the table's first page, and then to the superblock (format 3).
A table with a lower checkpoint is damage: the rows that depend on it are discarded, and the node rejoins. A copy that reads the file in
ascending order gets no row that is older than its first page. In any format, a row with another key or slot supplies no checksums.

The first attempt wrote the checkpoint in every compaction, after a proof of its own. That failed the store's tests of write latency and
of table writes. It is now written only with other table pages, concurrently with the sync.

## Test

`restore::` in `crates/qblock-store/tests/store/`, which also restores each file, and parts of one file, from different times;
`tests/bugs/disks/stale_table_returns_zeros.py`.

## Cost

One durable write of 4 KiB per compaction that writes to the table. Earlier releases refuse format 3.
