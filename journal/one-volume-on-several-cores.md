# One volume on several cores

## Problem

Playback of 4K frames needs up to 1.7 GB/s from one volume. At 8c19da7f a cold sequential read gave 1.0 to 1.3 GB/s, over one connection or four.
All connections of a volume share one gateway thread, because its limits, claims and unresolved writes (R5) live there.

A profile of reads of 1 MiB at depth 16 over four connections, on tmpfs and a busy Xeon guest, at 1.3 GB/s:

| Thread | Share of a core | Largest parts |
| --- | --- | --- |
| The volume's worker | 97% | Writing NBD replies 50%, page checksums 23%, the read's logic 6% |
| Its one network thread | 70% | Receiving 33%, decrypting 25%, copying 21% |

## Options

| Option | Outcome |
| --- | --- |
| Serving a volume's reads on other workers | Not built. It moves the 6%, which are the hard part, and gains nothing on one connection |
| Writing large replies on the blocking pool | Chosen |
| More network threads | Chosen. One would be saturated at 1.9 GB/s |
| Hashing the pages on the network thread | Not built. The worker is no longer the limit |

A background write uses a duplicate of the socket, and the queue keeps its bytes until it has ended. Two users of the queue had assumed that a queued
byte is unsent: the probe of a TCP client, and the pause for a reload. Both now wait for that write. Connections with TLS still write on their worker.

A thread gets another network thread while those that it has average over 60% of a core, up to three and half of the machine's cores. With background writes alone, a reader at depth 1 lost a quarter
of its rate, because its worker no longer reached the 80% at which links move. Links with a mean frame of 64 KiB or more therefore move from 50%.

## Results

`benchmarks/data_paths.py` on an idle EPYC guest, in MB/s. The candidate is a build of ff88382b without link-time optimization, and with an export queue four times as long as the committed one.
The background writes and the network threads were not measured apart, since each alone is limited by the other's thread.

| Job | 965defd | Candidate | Ratio of medians |
| --- | --- | --- | --- |
| Read at depth 16 | 1,305, 1,136, 1,211 | 1,845, 1,820, 1,829 | 1.5 |
| The same over four connections | 1,361, 1,216, 1,366 | 1,726, 1,820, 1,793 | 1.3 |
| Read at depth 1 | 360, 445, 391 | 693, 653, 649 | 1.7 |
| Export | 979, 915, 1,128 | 1,482, 1,266, 671 | 1.3 |
| Import | 584, 572, 662 | 554, 539, 602 | 0.95 |
| Overwrite at depth 16 | 827, 920, 884 | 841, 809, 849 | 0.95 |
| `qemu-img convert` to a volume | 317, 293, 324 | 318, 311, 313 | 1.0 |

A pass takes 0.6 s, of which the first 0.1 to 0.2 s precede the network threads. The disk alone reads 4 GB/s. A bound of 32 MiB instead of 8 on a volume's started reads
gave 7 to 12% more over four connections, and none over one. It stays, because it protects other volumes. Read-ahead of eight stripes instead of four gained nothing:
a reader at depth 1 waits for its confirmation, the reply's copy and its own receive, in sequence.

**Export** wrote each block with its own system call, and the disk started only at the final sync. It now writes 1 MiB at a time, and starts the write-back every 8 MiB.
With the cluster on tmpfs, 512 MiB took 0.55 and 0.49 s instead of 0.85 and 0.68. Replacing an earlier export took 1.11 and 1.12 s instead of 1.15 and 0.87, which we did not explain.

**Import** wrote 5.1 GB to the disk for 3.2 GB of copies, because growing files are zeroed first. Without any zeros, a first write reached 716, 754 and 735 MB/s against 590, 643 and 624.
[An earlier attempt](write-latency.md) had found that within the noise. The zeros of a step now end once new blocks have taken an eighth of a step meanwhile. The cost is that the
last steps after an import stay unwritten, so the first write to each of their slots also syncs filesystem metadata.

**`qemu-img convert`** keeps one write of 2 MiB in flight. Its 6.6 ms are a chain of whole-request steps, in which no thread exceeds a quarter of a core. `-W` lets it overlap them.

**Writes at depth 1** are slower than in 0.2.0: on the busy Xeon's disk, 4 KiB writes reached 468 to 484 per second against 643 to 738. A write now waits for three votes, and the three syncs share one disk.

## The last series

Release builds of 965defd, and of 6937ac14 with the rule about zeros (fe1eafe8), on an idle EPYC guest. Our timeout ended the third round of the sequential jobs early. Timed jobs ran for 1 s.

| Job | 965defd | Candidate |
| --- | --- | --- |
| One volume's read, depth 16, MB/s | 1,012, 1,200, 1,224 | 1,437, 1,766, 1,757 |
| The same over four connections | 1,208, 1,308, 1,389 | 1,724, 1,707, 1,784 |
| The same at depth 1 | 375, 399 | 687, 683 |
| One volume's overwrite, depth 16, MB/s | 862, 926, 784 | 849, 823 |
| `volume import`, MB/s | 590, 578, 600 | 429, 607, 521 |
| `volume export`, MB/s | 175, 1,083, 912 | 576, 1,340, 989 |
| `qemu-img convert` to a volume, MB/s | 271, 313, 308 | 307, 337, 319 |
| 4 KiB write, depth 1, IOPS | 2,016, 1,353, 1,978 | 1,932, 1,806, 1,690 |
| 64 KiB write, depth 1, IOPS | 843, 914, 813 | 708, 708, 812 |
| 4 KiB read, depth 1, IOPS | 2,855, 2,665, 3,869 | 4,613, 3,821, 3,677 |
| 4 KiB uniform write, 8 x 16, IOPS | 35,912, 35,633, 38,385 | 36,451, 30,294, 31,140 |
| 64 KiB uniform write, 8 x 16, IOPS | 9,566, 9,168, 9,140 | 9,488, 9,598, 9,946 |
| 4 KiB Zipf read, 8 x 16, IOPS | 149,599, 132,646, 145,559 | 188,243, 173,963, 187,626 |
| Compile, MB/s | 419, 413, 439 | 409, 399, 426 |
| Login storm, MB/s | 988, 930, 983 | 911, 975, 963 |
| Render cache, MB/s | 755, 738, 819 | 579, 573, 703 |

- **The rule about zeros showed no gain.** Import reached 0.88 of 965defd, against 0.95 before it, with runs that span 429 to 607. We measured only the removal of all zeros, under fio, and never this rule alone.
- Export's gain of 1.3 did not recur with the shorter queue. Its runs vary by more than that.
- The render cache, 4 KiB writes at 8 x 16 and 64 KiB writes at depth 1 are 13 to 23% slower than 965defd. We did not find their causes. The render cache was 9% slower at 8c19da7f, in a noisy series.
- One connection meets its target of 1.3x. Four connections miss theirs of 1.5x, and random reads theirs of 1.5x. No write path meets its target.
- The Rust client was measured only through import and export.
