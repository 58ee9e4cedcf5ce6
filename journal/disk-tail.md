# The disk's share of the tail

Problem: after [the borrowed log](borrowed-log.md) the main figure had not moved, and about half of its p99 was the wait
for a frame. We looked for a scheduling change that shortens that wait. **None did.** The variants are in
`experiments/bulk-write-priority.patch`. They alternated in one cluster for 1 to 1.2 s each, and latencies are in ms, for writes of at most 64 KiB.

## The curve is flat

47b0809 on an idle 32-core machine, medians of three to five samples:

| MB/s | 60 | 180 | 290 | 350 | 420 | Saturation, MB/s |
| --- | --- | --- | --- | --- | --- | --- |
| Disk, p50 / p99 | 1.15 / 3.1 | 1.49 / 4.8 | 1.81 / 7.3 | 2.30 / 8.3 | 3.02 / 11.5 | 541 |
| tmpfs | | 0.90 / 3.3 | 0.99 / 3.9 | | 1.18 / 4.9 | 1,018 |

So 0.3 ms of p99 is worth about 20 MB/s, and twice the release's figure would be 83% of this disk's saturation rate.

## What the device does

A trace of the block layer at 233 MB/s, on a busy machine, shows one server that completes its requests in batches. A fit of 7,154 batches gives
75 µs per batch, 76 µs more if it has a flush, 0.32 µs per KB and 2.4 µs per request, with a request outstanding 90% of the time.
[We had assumed](borrowed-log.md#roofline) that requests matter more than bytes. On this host bytes and passes do.

A durable write passes through that queue twice, for its data and its flush, and waits for any flush in flight. One sync in seven also writes the
inode, because ext4 has no journal here. A frame took 0.9 ms at the median and 5.8 at p99. Without flushes, which loses data, it took 0.4 and 3.9,
and the client's p99 fell from 9.3 to 5.7. Nothing in the store can remove that pass.

## Attempts

At 290 MB/s on the idle machine. Each cell has five samples of p99, and the second group is another cluster.

| Variant | p50 | p99 | Requests per write |
| --- | --- | --- | --- |
| Unchanged | 1.81 | 5.4, 6.6, 7.3, 7.5, 10.1 | 6.1 |
| No process on the CPU that takes the disk's interrupts | 1.77 | 5.2, 6.3, 6.7, 6.8, 7.4 | 6.2 |
| A scheduler slice of 20 ms, so that kernel workers preempt a node | 1.80 | 6.3, 6.4, 6.7, 7.3, 7.3 | 6.1 |
| Compaction in the idle I/O class | 1.85 | 5.3, 6.4, 7.1, 11.8, 66 | 6.1 |
| A write and a sync instead of `RWF_DSYNC` | 2.43 | 7.2, 7.5, 8.8, 9.5, 9.9 | 5.6 |
| Second group, all without that CPU: unchanged | 1.90 | 5.1, 6.0, 6.2, 6.3, 7.4 | 6.3 |
| Whole blocks in parts of 128 KiB; 256 KiB | 1.84; 1.89 | Medians 6.9; 6.9 | 6.3 |
| Parts of 128 KiB and compaction, both in the idle class | 1.91 | 6.4, 6.6, 7.6, 10.8, 14.3 | 6.1 |
| Frames overlap after 200 µs; 1,500 µs, instead of 500 | 1.79; 1.93 | Medians 6.3; 6.4 | 7.3; 5.9 |
| Compaction starts with 1 write; 8, instead of 2 | 1.77; 1.85 | Medians 5.7; 7.4 | 6.3; 6.4 |

On a busy machine at 233 MB/s, eight frames without a delay gave a median p99 of 11.0 against 9.3. Never copying a single block into its frame
saved 4% of the bytes (3.88 against 4.03) and gave 12.3, because 1.25% of the writes then take two syncs.

Two wrong guesses. Every sync runs in a kernel worker on the CPU that takes the interrupt, and the trace showed nodes running there too, so we expected
that to be the tail. And the three copies of a 1 MiB write occupy the device for 1 ms, so we expected parts to help. They only slowed the large writes, by a third.

A series that omitted work ran on an overloaded host, and shows only proportions: the median p99 was 18.7, 13.8 without writing patches to their slots, 12.0
when large writes also kept only their first block, and 8.9 without flushes as well. Even a store that wrote half the bytes would not halve the tail. Two further series were
lost to overloaded hosts, among them the only measurement of the inode's share.

## Kept

| Change | Commit | Reason | Its own gain |
| --- | --- | --- | --- |
| The overlay is in hash maps, and a compaction pass lists its work in one scan | 864e604 | B-tree searches were 5.7% of a node's profile | Not measured alone |
| A loan is no larger than the patches since the last one | 4150445 | Formatting a loan writes all of it while the log is full. Large unaligned writes have few patches, yet each node borrowed its limit, and 4 KiB writes at depth 1 cost 18 disk bytes per byte | With no loans at all, the render cache job gave 233 and 278 MB/s against 103 and 177, on an overloaded host. The rule itself was measured only in the final comparison |

The first version counted the bytes that compaction wrote to slots. A log then stops growing as soon as it absorbs its working set, but a burst
of small writes pays for the growth with the write-back that the loan should avoid.

Not built: writing a copied block to its slot after its frame, off the critical path. By the fit above it saves 60 to 80 µs of a 64 KiB write at depth 1, but a frame could then
no longer prove its predecessors, which recovery and the reuse of slots rely on.
