# A log that borrows free slots

Problem: release 0.1.0 wrote 4.55 disk bytes per client byte, in about 8 requests per write. The targets were 3.6
and 4. **Both are still missed:** the result is 4.05 bytes and 6.9 requests at 238 MB/s, and 5.3 requests under overload.

Figures are from `qblock bench pressure --rate 8000 --duration 10s` (238 MB/s) on idle 32-core machines, with the
variants selected at run time in one build. A cell is one run. Counts repeat within 2% (bytes) and 5% (requests);
p99 and saturation do not, so compare those only within one table. Latencies are in ms, for writes of at most 64 KiB.

## Roofline

The disk takes about 9 µs per request and 0.2 µs per KB, so a request costs as much as 45 KB. On the node, a request
costs about 12 µs to submit and 30 µs for the wake-up at its completion. A mean write has 39.6 KB.

| Per client write, three copies | Requests | Bytes per byte |
| --- | --- | --- |
| Floor: every byte once, in frames that are always full | Under 1 | 3 |
| Whole blocks, 47% of the bytes | 0.3, and their flushes | 1.44 |
| Patches in frames, with trailers, padding, entries and copied blocks | See below | 1.85 |
| Patches to their slots, with a log of 32 MiB | 2.5 | 1.21 |
| Frames: the kernel counts a write, an empty write for the sync, and a flush that several can share | 2 per frame and 1 flush; 2.15 frames | |
| Reads; the inode's time stamp, once per jiffy and node | 0.27; at most 0.25 | |

So requests matter more than bytes, and the two large items are write-back and frames.

## The model

`experiments/store-layouts/model.py` counts only payload, for a node with 1,740 MiB of data and 220 MiB to spare.

| Layout | Requests | Bytes per byte |
| --- | --- | --- |
| Log that holds 24 MiB | 2.78 | 4.14 |
| The same, and compaction also writes the dirty pages that adjoin the expiring ones | 2.63 | 4.15 |
| Log of 128; 220; 400 MiB | 1.95; 1.60; 1.20 | 3.75; 3.58; 3.40 |
| **Log of 220 MiB with adjoining pages** | **1.35** | 3.62 |
| Small log, and second slots for patches of at least 5; 9; 12 pages | 3.65; 3.33; 2.93 | 3.71; 3.62; 3.74 |
| Half the space for each, with 5; **9**; 12 pages | 3.15; **2.70**; 2.24 | 3.63; **3.45**; 3.49 |

Wrong guess: writing a large patch once must be the larger gain. It saves bytes, but the patch needs a request of its
own instead of sharing a frame, and joining the two slots later needs a read and a write. No layout reaches both targets:
frames add about 0.3 bytes per byte and 3 or more requests to each row.

## The two that were built

The second is `experiments/store-layouts/second-slot.patch`. It has no recovery and keeps its patches in memory, both
of which favor it.

| Fill, quota | Layout | Bytes per byte | Requests | p50 | p99 | Saturation, MB/s |
| --- | --- | --- | --- | --- | --- | --- |
| 85%, 2 GiB | No borrowing | 4.56 | 7.95 | 2.10 | 12.0 | 402 |
| | **Borrowed log** | 4.06 | 6.92 | 1.64 | 7.7 | 507 |
| | Second slots and half the log | 3.68 | 9.07 | 1.81 | 8.5 | 433 |
| 50%, 3,480 MiB | **Borrowed log** | 4.03 | 6.47 | 1.83 | 9.1 | 479 |
| | Second slots and half the log | 3.67 | 8.87 | 1.86 | 10.0 | 439 |
| 94%, 4 GiB, overloaded | **Borrowed log** (139 MB/s) | 3.96 | 5.33 | | | 139 |
| | Second slots and half the log (109 MB/s) | 3.72 | 8.29 | | | 139 |

The borrowed log wins on requests, latency and saturation, and leaves reads and the index unchanged. The second slots
come closer to the byte target and would suit a disk whose bandwidth or wear is the limit. With 24 GB of data neither sustained
the rate. [Earlier runs](write-latency.md#50-and-94-at-equal-data-size) showed such guests to be as slow at 50% with as much
data, but this series has no such control.

fio, 8 volumes of 384 MiB at depth 16 through one gateway, in IOPS:

| | 4 KiB uniform | 4 KiB Zipf 1.1 | 64 KiB uniform |
| --- | --- | --- | --- |
| No borrowing | 24,400 | 43,000 | 9,600 |
| Borrowed log | 28,500 | 54,000 | 10,100 |

This type of disk took 86,000 unsynced writes of 4 KiB per second in another run, which is 28,800 for three copies.

## Each change's own gain

An earlier series on another host. Stamps are in all rows; [torn-or-damaged.md](torn-or-damaged.md) has their cost.

| Change | Bytes per byte | Requests | Frames | p99 | Node CPU, s/GB |
| --- | --- | --- | --- | --- | --- |
| None: four frames in flight, blocks before their frame | 4.50 | 8.77 | 1.83 | 7.3 | 15.3 |
| Borrowing and adjoining pages (two runs) | 4.03, 4.03 | 7.58, 7.94 | 2.01, 2.10 | 5.9, 5.4 | 14.9, 14.6 |
| And blocks written ahead of their mutation | 4.08 | 8.26 | 2.28 | 4.4 | 15.1 |
| And at most two frames in flight | 4.04 | 7.21 | 1.74 | 6.0 | 14.9 |
| Instead, one frame | 4.06 | 6.42 | 1.32 | 5.0 | 14.5 |
| **Instead, four, each at least 500 µs after the last** | 4.00 | 6.81 | 1.52 | 4.6 | 14.6 |

Every gain in latency lets more, smaller frames through and so costs requests. The delay keeps a fast disk at about one frame,
and lets a slow one overlap four. We first limited it to two, and a simulator test with a disk latency of 900 ms timed out.

Not measured alone: a slot is reusable one sync earlier, because recovery no longer verifies blocks; and entries are encoded
directly into their sectors, which saves one of a patch's three copies. Store code was 17% of a node's profile, with no function above 2%.

| Did not help, or rejected | Why |
| --- | --- |
| Compaction starts with 8 writes instead of 2 | 6.87 requests, p99 8.7 and 14.1 s/GB, against 6.92, 7.7 and 14.3 |
| Avoiding the inode write by syncing another, clean file | It relies on one filesystem's flush covering other files, which nothing specifies |
| A separate log file that grows into unused quota | The data file never shrinks by itself, so a node that was once full would have nothing to give |
| Borrowing single slots | A frame would cross an extent every 64 KiB: about one more request per client write |

## How the loan stays safe

- **Admission does not know about it.** Lent slots count as free. Credits can hold a tenth of a node, so a log that left
  reserved slots alone would get little. Instead, the wait for log space also waits for physically free slots.
- **Returning needs no space (R14).** Pending versions stay limited by the fixed log area, so compaction can always empty the rest.
- **A return moves later frames.** They wait until both superblock copies have the new extents. The random crash test did not
  notice the removal of that wait, so it has a unit test.
- **The extents must fit one sector.** Removal cuts an extent's start where it can, because a cut at the end of the last one adds
  an extent at each truncation.
- **Memory and restart** are bounded by the limit of 256 MiB. The log borrows only while it holds under 30 s of its traffic.
  After 600 MiB of 16 KiB patches a node of 2 GiB had grown from 48 to 345 MB. Killed, it restarted in 0.44 s of CPU time and
  314 MB, and was back at 35 MB after 24 s without requests (one run).

Fault found by the first test: returning slots leaves little log space, which looked like a shortage and cancelled the return.

## What remains

- A loan needs runs of 4 MiB or more. Large writes now stay out of the top of the file, but after scattered deletions on a small,
  once full node there may be none, and the log keeps its fixed size.
- A node with an uncached table still reads and writes one table page for each distinct block per pass of the log. The longer pass
  should lower that under skew; we did not measure it.
- The kernel counts each sync twice, so 4 requests need under one frame per client write. That happens only near saturation.
