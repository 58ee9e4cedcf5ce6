# Resolution delay on slow disks

A node resolves a live writer's pending record only after `SYNCS_PER_WRITE` of its own syncs. An earlier resolution makes the writer retry.
A later one only keeps a slot longer; readers and the records of a detached writer do not wait for it.

A write takes up to four syncs: a block and its record, in two phases. A partner whose log is full first compacts, which takes at least five
more: the proof, one batch of page writes, their sync, and two superblocks. Further batches depend on the load, so no constant is exact.

One simulator run per value, with 3 s per disk operation and 32 writes of 32 KiB in flight for 400 s:

| Syncs | 4 | 5 to 8 | 9 | 10 |
| --- | --- | --- | --- | --- |
| Write retries | 0 | 9 | 0 | 0 |

The result for 4 is unexplained, and the `flow` tests pass with it too. Writes of 1 MiB had the same retries with every value. The constant
stays 10, which is the minimum of nine and one further batch.
