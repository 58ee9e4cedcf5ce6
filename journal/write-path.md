# The node's write path

Problem: at 698e42f `qblock bench pressure` gave 12 to 66 MB/s at p99 5 ms, against a target of
350 MB/s. It saturated at 250 MB/s and dropped no cached copy. **The target is still missed.**

Figures are measured on otherwise idle 32-vCPU guests whose six nodes share one virtio disk. Hosts
of at least two EPYC generations served them, so compare only within one table row. Variants were
selected at run time in an instrumented build of the named commit, for 1.3 to 2 s each. A cell has
one figure per sample. Identical samples differ by up to 1.8 times in p99. "Saturation" is the closed loop at
depth 256. Latencies are in ms, for writes of at most 64 KiB.

## Roofline

fio at depth 64 gave 107,000 writes/s at 4 KiB, 64,000 at 32 KiB, 39,000 at 64 KiB and 4,900 at
1 MiB. That fits one server with about 9 µs per request plus 0.2 µs per KB. The rest of this table
is counted from the code, for all three copies.

| | 4 KiB write | Aligned 64 KiB write | 4 KiB read, not cached |
| --- | --- | --- | --- |
| Disk bytes, batched; alone | 26; 36 KiB | 194; 204 KiB | 4 KiB |
| Disk requests, batched; alone | 3; 6 and 3 flushes | 3; 6 and 3 flushes | 1 |
| Disk time, batched | 32 µs | 67 µs | 8 µs |
| Limit on this disk | 31,000/s | 980 MB/s | 130,000/s |
| Socket and ring system calls, alone | 17 | 17 | 11 |
| Wake-ups in series, alone | 7 | 7 | 5 |
| Bytes through AES-GCM; CRC | 24; 16 KiB | 384; 256 KiB | 8; 8 KiB |
| Cycles for both, assuming 0.7 and 0.2 per byte | 20,000 | 330,000 | 7,000 |

A node copies a block about six times between socket and disk. Copies, decryption and CRC were 22%
of its profile, and task switches and spin locks 21%. No other function reached 3%.

The benchmark's mean write has 39.6 KB, and 53% of its bytes are patches, because 15 of 16 large
writes are unaligned. A write costs 4.5 disk bytes per byte and, at 180 MB/s, about 6.5 requests and
1.2 flushes. Three of those requests move patches from the log to their slots. That is about 105 µs
of disk time, and 350 MB/s allows 113 µs. **The target equals the saturation rate of this layout on
this disk.**

## Changes that were kept

| Change | Commit | Without | With | Cost |
| --- | --- | --- | --- | --- |
| A patch beyond the pending share is merged with its base on the node | 3e54bbb | Saturation: 7,659 blocks resent, 1,320 µs CPU per write, 274 MB/s | 437, 964 µs, 273 MB/s | A local read |
| Requests wait for log space in order | 3e54bbb | Saturation p99 86 | 76, 76 | A mutex per request |
| One request's blocks take adjacent slots | 3e54bbb | 4.3 disk writes per write, 291 MB/s | 3.7, 4.0; 273, 280 MB/s | No gain in rate was shown. Lowering a quota may move more blocks. |
| Credits do not count against the space for cached copies | 3e54bbb | 0 to 6 cached drops per sample | Up to 98 | Credits had held 2 to 10% of each node |
| Frames use `RWF_DSYNC` instead of a write and an `fdatasync` | cbda587 | 180 MB/s: p50 2.45, 2.48; p99 9.8, 10.8 | 1.94, 1.74; 7.8, 6.8. 100 µs less system time per write. | 8 more descriptors per file |
| Compaction starts with 2 writes at a time instead of 16 | cbda587 | 180 MB/s: p99 7.8, 6.8 (with 48: 12.0, 14.6) | 6.2, 7.2 | A pass takes 30 ms instead of 11 |
| Log of 32 MiB instead of 15 on small nodes | cbda587 | Saturation 273 to 309 MB/s | 340 to 394 (other runs, with `RWF_DSYNC`). 64 MiB alone gave 421. | Metadata takes 1.4% of 4 GiB, not 1% |

Linux reports a writeback error once per open file description. Concurrent durable writes on one
description could take each other's error where direct I/O falls back to the page cache, so each has
its own. A sync also waits for the durable writes that overlapped it, and fails if one of them did.

Result at 654c747: p99 4.4 and 4.8 at 85 MB/s, 6.8 and 7.6 at 175 MB/s, and saturation at 369 and
394 MB/s with p99 62 and 54.

## What did not help

| Guess | Result |
| --- | --- |
| One frame in flight; 4; 8, instead of 2 | p99 9.6, 11.8; 8.3, 9.7; 9.3, 10.3, against 7.8, 6.8 |
| Serialized syncs are the delay | Overlapping ones: p99 14.0, 15.2 against 15.2, 17.2 |
| `fdatasync` on the node's thread saves two wake-ups | Saturation 250 against 290, 312 MB/s |
| Polling while I/O is in flight | p50 2.2 against 2.1, 2.6, for 1.6 times the node CPU |
| Scattered pages exhaust the virtio ring | fio at 1 MiB: 5.1 GB/s with and without huge pages. In the node, p99 12.1, 11.5 against 15.2, 17.2. Not pursued: it needs an arena allocator. |
| A late compaction pass should truncate more | Kept, but unproven: 363 against 353 MB/s, and 22,500 against 27,500 IOPS at 4 KiB, one run each |
| The allocator should never return memory | Page faults per write fall from 5 to 0.3; p99 6.8 against 6.8, 7.6 |
| A short scheduler slice for nodes; pinning all processes | At 90 MB/s, p99 5.2; 4.3, against 5.3. No gain at 180 MB/s. |

## What limited the figure at 654c747

[write-latency.md](write-latency.md) continues from here, and measures the likely cause below.

The curve is flat: doubling the rate from 85 MB/s adds only 2.5 ms. At 85 MB/s a node's own p99 is
2.2 to 2.7 ms, so half of the tail arises before the node's handler or after it. The likely cause,
not isolated, is that small writes wait behind the 1% of writes that have 1 MiB, in the load thread,
the gateway's thread and the sockets. Above 175 MB/s the shared disk queue adds to it: two of three
traced slow periods had three or four nodes compacting at once.

For about 25 s of one run, p99 was 13 to 39 ms in every variant, while that of frame writes stayed
below 10. The cause was not found.

## io_uring against the thread pool

Select with `QBLOCK_DISK_BACKEND`. At 654c747:

| | Saturation | p50 at 180 MB/s | p99 | Node CPU per write |
| --- | --- | --- | --- | --- |
| io_uring (default) | 340 MB/s | 1.57 | 6.8 | 650 µs |
| Thread pool | 321 MB/s | 2.75, 2.65 | 11.5, 9.1 | 1,130 µs |

## Background work

`benchmarks/write_tail.py` sends 3,000 requests/s for 6 s, one run each. The rows are in
`benchmarks/results/write-tail.csv`.

| Work | p99 and maximum at 654c747 | At de72a55 |
| --- | --- | --- |
| None | 5.6, 13 | 6.6, 14 |
| File growth | 6.3, 13 | 8.6, 24 |
| Discard of 2 GiB | 5.9, 13 | |
| Deletion of 2 GiB | 6.2, 14 | 6.3, 16 |
| Continuous scrub | 5.6, 12 | |
| Repair after a restart | 7.6, 26 | |
| Lowered quota: relocation, demotion and truncation | 176, 270 | 27, 49 |

Truncation blocks all I/O on the file, and this filesystem is mounted with `discard`. Steps of 4 to
16 MiB, 10 ms apart, removed most of that stall. The rest was not investigated. Smaller discard
batches, smaller zero writes and a slower pacer showed no gain.

## 94% against 50% full

One run each at de72a55, with 4 GiB nodes at 148 MB/s: saturation 272 against 355 MB/s, and p99 45
against 6.9. This does not settle the ratio. The guest waited 182 s for host CPUs in that series,
against at most 3 s in the others, and the run just before the one at 94% also had a p99 of 31.
