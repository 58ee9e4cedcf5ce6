# The disk's bytes and passes

Problem: 2c3d2353 made 9.2 disk requests per write and wrote 4.1 bytes per byte; the targets are 6 and 3.9. Its p99 at 180 MB/s was 7.7 ms,
against 4.4 for 965defd. The device is [one server that completes its requests in batches](disk-tail.md#what-the-device-does), so we looked for passes and bytes to remove.

Figures are from idle 32-vCPU guests with nodes of 1 GiB, unless the text says otherwise. Latencies are in ms, for writes of at most 64 KiB.
Variants in one table alternated in one cluster. Hosts differ, so compare only within a table.

## A `stat` made every frame write the inode

[The check for deleted files](bugs/deleted-files-count-as-durable.md) called `stat` on a pool thread for each frame. From Linux 6.13 on, a request for a file's timestamps
makes the next write update them at once, instead of once per tick. ext4 without a journal then writes the inode in that write's sync, which is a third pass through the device.
A durable write of 4 KiB took 270, 247 and 191 µs after a `stat`, and 165, 121 and 112 without one (medians, on a busy machine).

The check now asks only for the inode number. It runs on the node's thread with `RESOLVE_CACHED`, which never waits for I/O, and uses the pool only if that gives no confirmation (8eb0b1c3).
It still runs for each frame, because a node must exit before its next vote. That takes 2 to 4% of a node's CPU time.

At 238 MB/s, medians of five samples of 1 s. Every row but the first has the new check.

| Variant | p50 | p99 (range) | Requests per write | Bytes per byte |
| --- | --- | --- | --- | --- |
| `stat` on the pool | 2.54 | 8.8 (8.7 to 13) | 7.6 | 4.14 |
| **New check** | 1.96 | 7.5 (6.0 to 8) | 7.6 | 4.14 |
| Each single block is copied into its frame; none is | 1.93; 1.89 | 7.7; 7.6 | 7.7; 7.6 | 4.18; 4.08 |
| One frame in flight; overlap after 1 ms | 2.02; 2.02 | 8.3; 8.0 | 7.2; 7.4 | 4.13; 4.12 |
| One batch of blocks in flight, not three | 1.94 | 6.9 (5.9 to 10) | 7.8 | 4.14 |
| Blocks share an `fdatasync` instead of using `RWF_DSYNC` | 1.95 | 8.8 | 7.7 | 4.16 |
| Write-back starts with 6 writes, not 2 | 2.06 | 7.6 | 7.5 | 4.14 |

Only the check is outside the noise. Wrong guess: it must also lower the requests. Faster frames are smaller and more numerous, which cancels the saved inode writes.

## Built, but not merged

The [first idea](depth-one.md) and the [last two](disk-time.md) were merged later, and their patches are in 8c19da7f.

| Patch in `experiments/` | Idea | State |
| --- | --- | --- |
| `deferred-block-write.patch` | A copied block goes to its slot after its frame, and proofs and truncation wait for that write. A 64 KiB write at depth 1 then waits for half the bytes and one sync | p50 2.43 against 2.78 on a busy machine with four writers; depth 1 on an idle one was not measured. It passes the store's random crash tests, but fails four directed ones, which expect the block in its slot at the acknowledgement |
| `earlier-write-back.patch` | A borrowed log keeps an eighth of its length free, not a quarter of the fixed area. By calculation, today's margin lasts about 30 ms, so write-back hurries just when the disk is busy | Within the noise at 238 MB/s. It may help near saturation |
| `fewer-block-copies.patch` | While a frame is in flight, only a request of one block has it copied. Parts of large writes and cached copies are written once | Its two predecessors, in the next table, saved 0.04 and 0.12 bytes per byte. The first hung two tests of the node, which accept a block beside a frame while the clock is stopped. This version is untested |

The first patch also has a budget, from which small aligned writes are copied beside other blocks' writes. Copying every single block gains no p99, so that part is not worth keeping.

A build with the first and the last idea, at 238 MB/s, with medians of nine samples of 1 s:

| Variant | p50 | p99 (range) | Bytes per byte |
| --- | --- | --- | --- |
| Both | 1.95 | 8.2 (5.8 to 11) | 4.15 |
| Today's rule for copies | 2.06 | 8.8 (5.8 to 12) | 4.19 |
| No budget, and copies only while the disk is idle | 1.93 | 6.9 (6.0 to 9) | 4.07 |
| A copied block is written beside its frame, as today | 1.94 | 7.1 (6.0 to 10) | |
| An extra `fdatasync` with the first write of each tick, so that the inode is written beside the data | 2.00 | 7.7 (5.5 to 10) | |
| Table writes planned 192 pages at a time, as before c87173e8 | 1.92 | 7.5 (5.3 to 10) | 4.11 |

None of the latencies differs beyond the noise. Of the bytes, frames were 1.84, whole blocks 1.42 and write-back 0.87. No request waited for log space, and almost no patch was expanded.

The free part of a borrowed log, with five samples of 2 s:

| Free part | p99 at 238 MB/s | Bytes per byte | p99 at 327 MB/s |
| --- | --- | --- | --- |
| **A quarter of the fixed area (today)** | 7.3 (6.0 to 8) | 4.07 | 264 (9.3 to 713) |
| An eighth of the log | 6.6 (6.0 to 8) | 4.12 | 15 (11 to 253) |
| A quarter of the log | 7.7 (7.2 to 10) | 4.21 | 12 (9.5 to 408) |

Each had a sample with a stall at 327 MB/s, so that column needs a repetition. **The byte target is missed**, with about 4.07. Requests are about 6.4 at 300 MB/s.

## A cheaper proof

A record may reach the disk before its block only if recovery can then tell a torn block from a damaged one ([R17](torn-or-damaged.md)).
The skeleton bounds the gain: see its first three rows below. **We found no such proof**, so a block is still durable before its frame, or copied into it.

| Idea | Why it fails |
| --- | --- |
| A page that matches the slot's former checksums proves a tear | A write tears by sectors. If only one sector is old, no page matches, and an ordinary power loss counts as damage. On two members, with the third down, that makes an acknowledged predecessor unreadable |
| Discard the frame, and let the witnesses' positions show whether a decision used it | Damage then gets the guarantee of a restored machine, which has [exceptions](../docs/guarantees.md#restored-machines), and three hosts have no witnesses |
| Write the block without a sync, and let the next frame's flush cover it | `RWF_DSYNC` promises only its own data. And if the record is in that frame, a power loss during the flush can keep the record without the block |
| Log a whole block as a patch of 16 pages | A patch needs its base's slot. A late commit of an earlier version discards it, which is safe only because a patch's writer knows that no version lies between |

## Further designs in the skeleton

`experiments/roofline`, with `chunk=32,frames=2`. Each cell has three samples of p99, and the costs are at 297 MB/s. The last two rows had their own clusters.

| Design | 297 MB/s | 416 MB/s | p50 | Requests | Bytes per byte |
| --- | --- | --- | --- | --- | --- |
| Data, then record, with one flush (`order=1`); the base of the rows from the fourth on | 3.6, 3.2, 3.9 | 8.0, 5.0, 5.0 | 1.54 | 5.9 | 3.89 |
| Two flushes, as in the product (`order=2`) | 4.7, 3.9, 3.5 | 6.1, 5.5, 6.8 | 1.70 | 6.3 | 3.84 |
| Data beside its record (`order=0`) | 4.8, 4.3, 3.8 | 7.7, 6.2, 7.3 | 1.66 | 6.0 | 3.91 |
| Write-back only while no frame is in flight (`idle_write_back=1`) | 5.1, 3.3, 3.4 | 9.3, 7.0, 7.2 | 1.46 | 5.9 | 3.88 |
| Everything through the log, so one pass fewer for large writes (`direct_pages=999`) | 6.2, 5.9, 4.3 | 11, 13, 7.5 | 2.10 | 5.3 | 4.83 |
| Unaligned writes from 32 KiB are written once, in units of 16 KiB (`unit=4,direct_pages=8,log_percent=60`) | 3.7, 4.0, 4.3 | 6.0, 6.0, 7.3 | 1.75 | 6.2 | 3.37 |
| The same in place, which can tear (`in_place=1,unit=1,direct_pages=8`) | 3.7, 3.2, 3.2 | 4.8, 4.9, 4.0 | 1.43 | 5.8 | 3.27 |

- Write-back in idle time does not help. Presumably a loaded node has too little of it, and the deferred work comes as a burst.
- Writing unaligned requests once saves 13% of the bytes and nothing of the tail. It would need a new format, and an index entry for each 16 KiB.
- Only writing in place meets 5 ms at twice the reference's figure, and it breaks the first promise.

## Nodes of 2 GiB

With nodes of 2 GiB, both 965defd and later builds had a p99 of hundreds of milliseconds at 180 MB/s on some hosts. fio alone shows the same: random synced writes at 390 MB/s have
a p99 of 1.5 within 2 GiB, but over 12 GiB their p50 rises to 3.5 after about 4 s. Presumably the host throttles a guest that keeps too many distinct pages dirty. We cannot see the host.

The borrowed logs of six such nodes are 1.7 GiB of distinct pages, all rewritten every few seconds. So we limited the loan, with one cluster for each row and three samples of 4 s:

| Loan of each node | Saturation, MB/s | At 180 MB/s: p50 | p99 (range) | Requests | Bytes per byte | p99 at 270 MB/s |
| --- | --- | --- | --- | --- | --- | --- |
| **256 MiB (default)** | 203 | 7.0 | 152 (133 to 651) | 5.4 | 4.19 | 1,983 |
| 64 MiB | 505 | 3.7 | 24 (17 to 29) | 6.8 | 4.22 | 1,557 |
| None | 459 | 2.8 | 18 (6.3 to 80) | 8.1 | 4.51 | 1,417 |

**A repetition on another, busy host did not confirm that gain.** In the order 64, 256, 256 and 64 MiB, saturation was 238, 277, 266 and 464 MB/s, and the p99 at 180 MB/s was 7.6, 7.0, 5.2 and 6.3.
The smaller loan cost 0.15 bytes per byte there. Each cluster's p99 was higher at 90 and 135 MB/s than at 180, which it ran last, so the host may still have been writing the warm-up's data.

The cause remained a hypothesis until [a later series](node-size-and-host-cache.md#the-hosts-rule). The skeleton fits it, as it was fast with 2 GiB only when it wrote nothing but its logs; we did not repeat that run.
No limit met 5 ms, and a smaller log costs bytes and requests on every other disk, so the default stays.

Reusing the most recently freed slot first was not built. Each overwrite frees one slot and takes one, and the allocator already prefers low slots, so the number of distinct slots follows the number of distinct blocks.

## CPU time

| Change | Commit | Effect |
| --- | --- | --- |
| A frame shares its payloads until it is sealed, and is then built in the memory that the device reads | 8eb0b1c3 | One copy of a patch instead of two and a reallocation. Not timed alone |
| Zeros and empty log sectors are built there too | 8e581412 | One pass over memory instead of two. Not timed |
| Table writes are planned 8 pages at a time, not 192; only a failure wakes the task that waits for one | c87173e8 | A profile had shown steps of up to 2.6 ms, and 1.5 to 3% for those wake-ups |

Whole blocks and write-back keep their one copy, because [scattered heap pages fill the device's queue](copies-and-polling.md#rejected).
With 4 KiB random writes on tmpfs, the store is 8.6% of a node's samples and the disk layer 0.9%, and no function of theirs exceeds 1.2%. We left their allocations alone.
