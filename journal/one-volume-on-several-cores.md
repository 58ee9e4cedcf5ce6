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
