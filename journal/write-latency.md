# Where a write's time goes, and huge pages

Problem: at 6435230 the main figure was 49 MB/s, one sequential writer got half of Ceph's rate, and
[half of the tail](write-path.md#what-limited-the-figure-at-654c747) had no known location.

Figures are from idle 32-vCPU guests, unless they say "busy": 14 cores of a guest that was also
compiling. Variants were switched at run time in an instrumented build, for 1 to 3 s each, and a cell
has one figure per sample. The hosts differed and had other guests, so compare only within a row. The
same build gave a p99 of 4 ms on one host and 9 ms on another at nearly the same rate.

## The breakdown

Each process wrote timestamps from the shared monotonic clock, and a script joined them by volume,
block and sequence. Main workload at 173 MB/s, writes of at most 64 KiB, in µs. The node is the second
one to reply. "Tail" is the mean over the writes between p98 and p99.7. The first three changes below
were already in this build.

| Step | p50 | Tail |
| --- | --- | --- |
| Scheduled time to the load thread's send | 67 | 210 |
| NBD request to the gateway | 102 | 322 |
| Waiting for an earlier write of the block | 5 | 167 |
| Planning and checksums | 15 | 24 |
| Gateway to the node's handler | 218 | 805 |
| Admission and log append | 13 | 17 |
| **Waiting for the frame to be durable** | **883** | **2,702** |
| Reply to the gateway | 141 | 414 |
| NBD reply | 91 | 190 |
| Total | 1,742 | 4,851 |

Wrong guess: small writes wait behind large ones in the load thread and the gateway. Those steps are a
fifth of the tail, and the connections to the node a quarter. The disk is 47 to 57% of it in six traces at
this rate, and 70 to 76% on a slower host.

## The virtio queue holds pages, not requests

The disk's ring has 256 descriptors and no indirect ones. A request takes one for each physically
contiguous range. One write of 1 MiB from a long-used heap therefore needs the whole ring, and 14
writes of 64 KiB fill it. A C program alternated between a buffer whose pages were faulted in a random
order and one in huge pages (busy):

| Direct writes, MB/s | Scattered | Huge pages |
| --- | --- | --- |
| 64 KiB at depth 1 | 228 | 227 |
| 64 KiB at depth 64 | 589 | 1,199 |
| 1 MiB at depth 1 | 635 | 1,573 |
| 1 MiB at depth 8 | 616 | 1,913 |

We had [rejected this guess](write-path.md#what-did-not-help) once, because fio showed no difference.
Its new buffers were probably contiguous either way.

## Kept

| Change | Commit | Job | Without | With | Cost |
| --- | --- | --- | --- | --- | --- |
| Writes of 16 KiB or more are copied into huge pages | ce8bdfa | 1 MiB sequential, MB/s | 488 / 590 / 581 | 611 / 758 / 903 | One copy, and 2 to 16 MiB on an active node |
| | | 64 KiB at 8 x 16, MB/s | 463 / 511 / 494 | 575 / 581 / 681 | |
| | | Main workload at saturation, MB/s (busy) | 253 / 221 / 253 | 363 / 333 / 358 | |
| The three frames of a write share its payload | 5929100 | 1 MiB sequential, gateway's user time per write, ms | 3.1 / 2.9 / 2.7 | 2.4 / 2.1 / 1.9 | A second encoder |
| A queue of 512 KiB is encrypted and sent on another thread | f58f31d | 1 MiB sequential, MB/s | 366 / 352 / 332 | 872 / 885 / 876 | CPU 8.3 s/GB instead of 6.8. That link receives nothing meanwhile. No gain at depth 1 |
| The heap is in huge pages | 413d3d5 | Main workload at 175 MB/s, p99, ms | 6.0, 5.3, 6.2, 5.1, 4.7, 6.1 | 5.4, 5.4, 5.5, 3.8, 3.8, 3.9 | Memory, so local nodes under 1 GiB do without |
| Four frames in flight instead of two | 01bd544 | The same, with an ordinary heap | The same | 4.8, 4.9, 5.9, 5.0, 4.9, 4.8 | 10% more disk requests, and 8 more descriptors per file |
| Only two while the mean frame exceeds 160 KiB | 01bd544 | 64 KiB at 8 x 16, MB/s | 524 / 568 / 619 | 575 / 581 / 681 | |

The heap samples also disabled mimalloc's return of free memory. A later series could not tell that from
the default, which stays. The two tail gains overlap: with the heap in huge pages, four frames gave a
p99 of 3.8 to 6.0, no better than two.

## What did not help

| Guess | Result |
| --- | --- |
| BBR's pacing delays messages of several segments | A namespace with Reno gave 1.35 ms instead of 2.47 for 64 KiB at depth 1, once, on the busy machine, and we committed it (86e1429). Controlled runs gave 1.24 / 1.29 / 1.06 with Reno on our sockets and 1.11 / 1.24 / 0.91 with BBR. Reverted |
| Compaction should write a whole run of dirty pages, not only the expiring ones | A model of the workload gives 0.85 instead of 0.89 requests per write and copy. Not built |
| A larger log absorbs more overwrites | The same model: 0.79 requests at twice the size, and 0.53 at eight times. The quota has no such space |
| Limit frames by the bytes in flight | 64 KiB at saturation lost about as much as with no limit, because the first arrival seals a small frame |
| Eight frames in flight | p99 4.6 to 5.3, as with four |
| A write and a sync instead of `RWF_DSYNC`; `RWF_DSYNC` for up to 32 extents | p50 2.1 ms instead of 1.6; saturation 521 MB/s instead of 673 |
| Compaction starts with 6 or 8 writes instead of 2 | No difference |
| Patches of at most 13 pages | 5% fewer disk bytes, and the same p99 |
| The NBD reader yields after each 500 KB | 1 MiB sequential: 618 / 627 / 624 MB/s against 580 / 615 / 612 (busy). Not worth a change of that state machine |
| Files grow by four steps while a write waits; and without zeros | A new volume fills at 773 / 799 / 867; 805 / 802 / 891 MB/s, against 622 to 862. Within the noise |

## A node that fell behind stayed behind

After an overload at 94% full, one node sometimes stopped storing anything: 2.6 disk bytes per byte
instead of 3.0, and 26,000 missed-write hints in 3 s. Clients saw no error. We noticed only because the
write amplification was too good.

Its thread was at 100%. Requests waited for log space behind a mutex, which admits one waiter per pass of
the scheduler, and each finished write woke every waiting phase of its connection, which made the passes
long. 408132b wakes only the write's own waiters, and admits up to 64 requests per pass. Ten further overloads
did not reproduce it, and a node paused for 1 s at 205 MB/s caught up within 5 s.

## One round trip against stage-then-accept, on the main workload

At 408132b, 150 MB/s and 85% full, on loopback. Three clusters were
staged. Of the six others, the three with a p50 over 5 ms are in parentheses.

| | One round trip | Staged |
| --- | --- | --- |
| p50, ms | 1.36, 1.42, 1.51 (5.7, 725, 1,434) | 2.22, 1.79, 1.69 |
| p99, ms | 5.0, 5.4, 5.2 (16, 2,212, 2,802) | 7.6, 6.4, 6.8 |
| CPU, s/GB | 30.7, 30.9, 30.7 (39.8, 40.8, 31.3) | 39.2, 37.9, 37.9 |
| Saturation, MB/s | 425, 392, 398 (253, 166, 372) | 343, 384, 420 |

We attribute those to stalls of the host's disk: they were not traced, but earlier traced stalls of 5 s were in
the disk wait, in both the old and the new build.

## 94% full did not improve, and may have become worse

`bench pressure --fill 94% --quota 4GiB`, in MB/s, with the builds alternating:

| Guest | 6435230 | After these changes and R15 |
| --- | --- | --- |
| New | 18, 77, 54 | 11, 4.9, and one run that exceeded our timeout of 130 s (48492f0) |
| Long-running | One run that exceeded our timeout of 110 s, 51 | 31, 86 (an instrumented build from shortly before 31646f0) |

Two effects overlap. New guests are often slow with over 20 GB of data at any fill: at 88% of 4 GiB,
saturation was 161, 163 and 360 MB/s, and at 94% it was 132, 110 and 303. That is probably the host's cache.
But some runs at 94% also have stalls of 35 to 190 ms at low rates, with a normal p50. **Their cause is not
known**, because neither run with counters had them. At this fill, credits take nearly all free slots, and
the fullest nodes revoke credits and relocate groups. Those were the suspects.

### 50% and 94% at equal data size

Nodes of 7,700 MiB at 50% hold the same 24 GB as nodes of 4 GiB at 94%. The two alternated, in instrumented builds:

| Guest | Measure | 50% | 94% |
| --- | --- | --- | --- |
| New, 9ca45ab | Saturation, MB/s | 125, 102, 143 | Not recorded, 79, 136 |
| | p99 at 30 MB/s, ms | 8.5, 9.1; 20, 17; 3.3, 3.3 | 10.6, 9.3; timed out; 7.2, 6.5 |
| | Mean disk write at that rate, ms | 0.35, 0.31; 0.46, 0.35; 0.09, 0.09 | 0.42, 0.34; timed out; 0.30, 0.28 |
| Busy, a18ba64 | Saturation, MB/s | 291, 369, 347 | 343, 336, 316 |
| | p99 at 150 MB/s, median of seven seconds, ms | 6.5, 5.8, 5.3 | 5.0, 5.0, 7.0 |

The suspects were a wrong guess: no node refused a write or revoked credits in the measured phases on the
new guest. The p99 follows the kernel's own time per disk write, which was three to four times its usual
value there. The host also withheld CPUs in the second run of each column. We did not find out why the disk slows.

A third guest did not slow as much. There fio's random 64 KiB writes gave 1,660 to 2,130 MB/s over 6 GiB, and
1,230 to 1,730 over 24 GiB. At 94%, 770f708 saturated at 306, 321 and 254 MB/s, and had a p99 of 3.9 to 8.0 ms at
120 MB/s (median 5.0 of nine samples). No write took over 22 ms. The earlier stalls of 35 to 190 ms may have been
the huge-page faults that e91d085 moved to another thread; we did not trace one. After 15 s without load, the p99.9
at 12 MB/s was still 10 to 21 ms, which we have not explained.

**The target remains unmet**, because it compares 24 GB at 94% with 6 GB at 50%. On 14 cores of a guest that was
also running builds and tests, the whole search at b29ba17 gave 3, 85 and 42 MB/s at 94%, and under 90, 169
and 76 at 50%. In two further pairs it gave 95 and 159 at 94%, and 87 and 136 at 50% of 7,700 MiB.

## What limits the targets now

[copies-and-polling.md](copies-and-polling.md) continues with the CPU time and depth 1.

- **The main figure.** The workload saturates at 330 to 450 MB/s, which is about the target itself. A write
  still costs 3.5 disk requests at saturation, by the model 2.7 of them to move patches to their slots, and 8 at 175 MB/s.
  A frame passes through the one shared queue two or three times: its data, the inode whose time stamp
  changed (ext4 without a journal), and the flush. The next large step would be to write a large patch only
  once, which needs a block that spans two slots.
- **Depth 1.** Seven wake-ups in series, and three copies through one disk queue. Context switches, wake-ups
  and disk notifications are 30% of a node's profile.
- **CPU per GB.** A node still copies a block five times in user space, which is 31% of its profile for large
  writes. Decryption is 9%.
- **`qemu-img convert`** keeps one write in flight unless it is given `-W`, so its steps do not overlap.
