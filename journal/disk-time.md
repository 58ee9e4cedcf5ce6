# Where the disk's time goes

Problem: at 8c19da7f the disk was 55 to 65% of a slow write, the product wrote 4.07 bytes per byte against a target of 3.9, and it saturated at
two thirds of the skeleton's rate. **Result: 3.95 to 3.97 bytes per byte, and the other targets are still missed.**

Figures are from idle 32-vCPU guests, `qblock bench pressure --quota 1GiB`, unless the text says otherwise. Latencies are in ms, for writes of at most 64 KiB.
Hosts differ, so compare only within a table.

## The device's limits

fio with io_uring and direct I/O, random within 256 MiB, 0.5 s each. Cells are µs per request.

| | 4 KiB | 16 KiB | 64 KiB | 512 KiB |
| --- | --- | --- | --- | --- |
| Write, depth 1 | 98 | | 108 | 287 |
| The same with `O_DSYNC` | 158 | | 188 | |
| Write, depth 32 or 16 | 13 | 13 | 24 | |
| The same with `O_DSYNC`; read | 20; 10 | | | |

With 16 threads that write from huge pages, it took 310, 980, 3,040 and 5,160 MB/s in requests of 4, 16, 64 and 256 KiB. So a request costs about 13 µs, a KB 0.15 µs and a
flush 60 to 80 µs. Beside 600 MB/s of other writes, a synced write of 4 KiB has a p99 of 0.5 if they have 64 KiB, and 0.6 if they have 1 MiB.

## The product's share

A trace of the `iomap`, `block` and `ext4` events for 1.2 s, at 8c19da7f in the closed loop (368 MB/s). The device's time is computed from the costs above.

| Kind | Requests per second | MB/s | Device time |
| --- | --- | --- | --- |
| Frames | 3,200 | 504 | 12% |
| Whole blocks | 3,500 | 471 | 12% |
| Write-back, and the single blocks of batches that share a sync | 16,400 | 548 | 30% |
| Reads | 7,100 | 224 | 13% |
| Table pages | 2,800 | 12 | 4% |
| Inodes | 1,900 | 8 | 3% |
| Flushes | 1,800 | | 13%; 31% by a fit of the trace |

That totals 87 to 105%, and a request was outstanding 82% of the time. **The product saturates the device**, and write-back is the largest item.

At 10,000 requests per second that host was overloaded during the trace, with a p50 of 4.5. A frame then took, in µs:

| | Block layer | Write | Wait for the kernel worker | Sync | Share with an inode write | Write-back meanwhile, MB |
| --- | --- | --- | --- | --- | --- | --- |
| Mean | 82 | 711 | 298 | 1,694 | 24% | 1.7 |
| Slowest 2% | 297 | 1,591 | 875 | 8,367 | 44% | 7.1 |

Only ext4 without a journal writes the inode for a timestamp. We know no specified way to avoid that from a program.

## The log was half its size

A node should have had a log of about 130 MiB. The six had 58 to 87 MiB, each beside 750 to 1,200 free slots, in runs of at most 20. A large write may take consecutive slots up
to a distance above the *number* of used slots, so that the top of the file stays free. That number included the lent slots, which lie at the top, so each loan let
large writes fragment as many slots below it. 7bd6bbcf leaves them out and lowers the distance from 256 to 32 slots. With the first change alone the logs had 86 to 128 MiB.

At 8,500 requests per second, with nine samples of 1 s. The three groups are separate clusters, so their latencies compare poorly.

| Variant | p50 | p99 (range) | Requests | Of which compaction | Bytes per byte | Saturation, MB/s |
| --- | --- | --- | --- | --- | --- | --- |
| The former allocator and free space | 2.37 | 9.2 (7.2 to 11) | 6.8 | 1.66 | 4.09 | 387 |
| Lent slots left out | 2.29 | 8.6 (6.7 to 10) | 6.8 | 1.44 | 3.98 | 387 |
| And earlier write-back (a293e39f) | 2.32 | 7.8 (6.7 to 13) | 6.8 | 1.45 | 3.99 | 397 |
| And no copy of a read copy or of a part of a larger write (6937ac14) | 2.21 | 7.5 (6.1 to 11) | 6.8 | 1.43 | 3.97 | |
| And a copied block written after its frame | 2.22 | 7.7 (6.4 to 12) | 6.9 | 1.42 | 3.94 | |
| The third row, with a distance of 32 | 2.14 | 7.5 (6.0 to 9) | 6.9 | 1.39 | 3.97 | 403 |

Only the bytes and the requests of compaction are outside the noise. Faster frames are smaller, so the total of the requests stays.

- **Earlier write-back.** A pass frees a 32nd of the log at its end, and the log kept only a quarter of its fixed area free. With a full loan that is about one pass, so
  the log now keeps three. The second row emulates the former margin at the same length, because a switch of the real margin starts with a burst, which spoiled an earlier series. At this
  rate no request waited for space in either row. In the closed loop 6.0% of the writes did, instead of 9.8%.
- **Shorter steps (7cd47189).** The first step of a pass scanned 4,000 to 6,700 journal records, and took 0.18 ms at the median and up to 0.96. They are now in log order,
  and the scans of rows and slots are separate steps. All rows above have this change; its own gain is not measured.

## A lone block

64 KiB writes at depth 1, with seven samples of 0.3 s. A write of 4 KiB took 0.49.

| Variant | p50 | Bytes per byte |
| --- | --- | --- |
| A copy in the frame, beside the write to the slot | 1.09 | 6.5 |
| The slot is written after the frame ([merged later](depth-one.md)) | 1.05 | 6.6 |
| No copy: the block, a sync, the frame, a sync | **0.98** | 3.2 |

**Wrong guess:** one sync must beat two. This device's flush costs no more than the copy does. A frame now holds a copy only if the previous frame took at least 0.5 ms, which is
true under load and on a disk with a slow flush. We did not measure such a disk. The target of about 0.7 ms is missed, and the disk is not the main cause: by the first table,
the second durable write of three copies explains about 0.2 of the 0.5 ms between the two sizes.

A check of 6937ac14 on another host, with seven samples each:

| Copy | Depth 1: p50 | Bytes per byte | 8,500 requests per second: p50 | p99 (range) | Requests | Bytes per byte |
| --- | --- | --- | --- | --- | --- | --- |
| Always | 1.03 | 7.0 | | | | |
| **After a frame of 0.5 ms** | 0.95 | 3.3 | 2.10 | 6.7 (5.9 to 9) | 6.9 | 3.95 |
| Never | 1.05 | 3.3 | 2.01 | 6.3 (6.0 to 7) | 7.0 | 3.90 |

The last two rows do the same at depth 1, so the difference in latency there is noise, and only the halved bytes are certain. Under load the copy gains nothing on this device.
A higher threshold would probably meet the byte target and keep the copy for slow disks; we did not try one.

## Without gain

| Idea | Result |
| --- | --- |
| Log a row again unless 12 rows of its page expire together | 0.3 requests fewer and 0.15 bytes per byte more; p99 9.9 against 9.2 (disturbed host) |
| At most 6 writes in a batch of write-back | It falls behind: p99 70 against 11.6 (the same series) |
| Frames overlap after 250 µs; copy a block beside other blocks' writes | p99 10.3 and 10.3 against 11.6, within its noise; the first costs 1.1 requests |
| Three times the log's share for pending patches, which would break R14 | In the closed loop, nodes otherwise expand 0.47 patches per write into whole blocks. Without any: 387 MB/s against 397 |
| Measure saturation after the logs have grown, not in the warm-up | 370 to 398 MB/s against 349 |

## What stands in the way

- **Saturation** is 390 to 445 MB/s, by host, and the device is its limit. Per client write the skeleton made about 0.9 write-back requests and 0.2 reads in the closed loop, and
  no table writes; the product made 1.8 and 0.8 before these changes. The skeleton's log has all the free space, and it expands no patch. That probably explains its lead, but **we have no valid comparison**: in both
  attempts the skeleton ran into [the host's write-back](node-size-and-host-cache.md#the-hosts-rule), and reached 182 to 498 MB/s.
- **Bytes.** The log now has nearly all free space, and still about half of the patches reach their slots. Writing large unaligned requests once
  [saves bytes but no tail](disk-bytes-and-passes.md#further-designs-in-the-skeleton), so we did not build it. We found no new proof that would let a block and its record share one sync.
