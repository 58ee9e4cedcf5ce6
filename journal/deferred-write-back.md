# The tail near saturation, and deferred write-back

## Problem

After [pacing](paced-writes.md), the main figure was 1.24 times that of 965defd, against targets of 1.5 and 2. We [traced](../experiments/write-trace) the slowest 1% of the small writes at 327 and 342 MB/s.
**Result: write-back now waits while the disk is congested, which lowered the p99 by 11 to 23%. No series here met 5 ms at 1.5 times the reference's figure.**

All figures are for writes of at most 64 KiB in `bench pressure --quota 1GiB`, with profiling builds of 621b24ac on idle guests with 32 vCPUs. Hosts differ between series.

## Where the time goes

Mean µs at 342 MB/s, for 14 s. That cluster saturated at 411 MB/s. The stages are those of [the first trace](write-trace.md#the-stages).

| Stage | Typical | Slow |
| --- | --- | --- |
| Load generator and NBD socket, both ways | 355 | 468 |
| Admission and block lock | 11 | 1,081 |
| Plan, send queue, and the way to the node's handler | 299 | 319 |
| Log space | 2 | 197 |
| Store, and the write of a whole block | 12 | 335 |
| **Wait for a frame** | 379 | **1,580** |
| **Write and flush of the frame** | 1,204 | **5,143** |
| Earlier frames, reply and certificate | 261 | 723 |
| p50 and p99, ms | 2.53 | 9.6 |
| p99 without lock waits; without the third vote, ms | | 8.9; 8.1 |

The frame and the wait for it are two thirds of a slow write. The threads and sockets take hardly longer than in a typical one.

| Small writes that waited for | Share of all | Of the slowest 1% |
| --- | --- | --- |
| The lock of a small write | 2.6% | 13% |
| The lock of a large write | 0.7% | 12% |
| The sync of their own whole block | 0.8% | 6% |

## The slow writes come in episodes

In 16 s at 327 MB/s, with the [settings](#attempts) `e1000`, `i1` and `g1`, eight episodes of 18 to 35 ms had 635 of the 1,099 slowest writes. In each, the frame was the longest stage of 77 to 89% of them.
The clients wrote 260 to 420 MB/s meanwhile, and write-back started at most five writes at a time, so neither had a large burst.
But the disk served only 20,000 to 30,000 requests per second, and completed none for up to 1.8 to 6.5 ms. Volatile writes, which are mostly write-back, were a fifth to a third of its bytes.

The device has such episodes without qblock. In 9 s of random 64 KiB writes at 1 GB/s with fio, the mean latency exceeded three times its median twice, once for 30 ms.
We infer that the host causes most of them. A store cannot prevent that, but it can leave the disk to the frames meanwhile.

## Design

Before each batch of patches, compaction waits while the frame in flight, or the one before it, has taken over 1.3 times the mean of about 256 frames.
It does not wait once less than 45% of the log's usual free space is left, so a saturated node works as before. The rule needs no timer and no message:
nodes that share a disk all see its queue in their own frames.

Variants alternated every 410 ms within one cluster, in random order. An effect is fitted to the logarithm of each period's quantile. Two equal variants in the first series had a p99 of 8.4 and 10.4 ms, so single cells prove little.

| Series | p50 | p90 | p99 | p99 of large writes |
| --- | --- | --- | --- | --- |
| 326 MB/s, 215 periods | +1% | -6% | -13% | -4% |
| 283 MB/s, 137 periods | 0% | -5% | -11% | -3% |
| 309 MB/s, 137 periods, with one stall | -2% | -11% | -23% | -7% |

Over all writes at 283 MB/s, the p99 was 6.9 and 6.5 ms in the two variants without it, and 5.2 and 5.1 in those with it. That of large writes fell from 29 to 27 and 26.

**The merged form differs, and was not timed alone.** The measured one also deferred the table's pages, which are about a seventh of compaction's requests. That raised the longest write beside a
member that pauses and resumes to 81 ms in the simulator, against a limit of 50. With only patches deferred, that test passes. We did not trace why.

Two further series are unusable. One ran on a host that withheld its CPUs. In the other, at 315 MB/s and with nine settings varied at once, the cluster built up a backlog of 5 s. We do not know whether a setting or the host caused that.

## Attempts

The first series gives the p90 in ms at 341 MB/s, from 8 s for each variant; unchanged, it was 4.00 and 4.01. The second gives the fitted effect on p90 and p99 at 326 MB/s. The letters are the trace's settings.

| Design | Setting | First series | Second series | Conclusion |
| --- | --- | --- | --- | --- |
| Deferred write-back, from 1.3; 0.9 times the mean | `y130`; `y90` | | -6%, -13%; -5%, -6% | **Kept** |
| A waiting write joins the unsent part that locks its blocks | `i1` | | -4%, -10% | Two later series gave +1% and +4% of p99. Merged and reverted: `experiments/merge-into-unsent-part.patch` |
| A pass is spread evenly over the log's growth | `b80` | 3.77 | +9%, +19% | No gain |
| Write-back starts with one write | `a1` | 3.82 | 0%, +1% | No gain |
| A sync at each tick writes the inode beside the data | `l1` | 3.77 | +8%, +8% | No gain |
| Frames overlap after 250 µs; 900 or 1,000; 2,500 | `e` | 4.62; 3.61 | For the last two: +1%, 0%; +6%, 0% | A shorter frame, and a longer wait for it |
| Parts of 64 KiB; of 192 KiB | `f` | 4.40 | For 192 KiB: +3%, 0% | No gain |
| Only the timer sends parts | `g1` | 3.78 | -2%, -9% | Not confirmed |
| A single block is never copied; is copied beside other blocks | `j1`; `j2` | 4.32 | For the latter: 0%, -7% | Not confirmed |
| Nodes poll for 300 µs; for 60 | `c` | 3.49 | For 60 µs: 0%, +2% | The former occupies a core for each node |
| Gateways poll too | `d300` | 3.81 | | Worse than the nodes alone |
| Gateways avoid the interrupt's CPU; each node has its own CPU | `k1`; `k2` | 3.90; 3.61 | | A node cannot choose its CPU without knowing the machine's other work |

**Wrong guess.** By arithmetic, a write to a block of an unsent part waits for three syncs, so 0.3% of the writes should always be slow. We built and tested the merge before the trace had returned.
Presumably most of those waits are for parts in flight, and slow only within an episode.

## Saturation

We had blamed pacing for the saturation rate, which was 9% below that of 965defd. In a closed loop at depth 255, with 59 periods, the fitted number of writes changed by:

| Setting | Writes |
| --- | --- |
| No pacing (`h0`); none above a node latency of 5 ms (`h5`) | -9%; -2% |
| Four times the log's share for pending patches (`p4`) | +2% |
| Frames overlap after 1 ms; after 2.5 ms | +2%; -2% |
| At most 16 writes in a batch of write-back (`x16`) | +1% |

**So this series shows no cost of pacing at saturation**, and its rule is unchanged. [9ac74b2a](node-size-and-host-cache.md#965defd-against-9ac74b2a-with-1-gib), which had no pacing, also averaged 7% less than 965defd.
Seven clusters on quiet hosts in these series saturated at 372 to 439 MB/s, without a run of 965defd beside them. At depths 4 and 16, pacing still [costs 5 to 7%](write-trace.md#the-trace-after-pacing): the client waits for its large writes, which take longer by design.

## Against the skeleton

Each pair is from one guest, but the two pairs are not.

| System | Main figure, MB/s | 965defd beside it | Ratio | Saturation, MB/s |
| --- | --- | --- | --- | --- |
| [The best skeleton](../experiments/roofline) with a usable layout, with confirmations of 6 s | 312 (305 to 334) | 199 (188 to 201) | 1.57 | 635 |
| 83224714, before this entry, with confirmations of 30 s | 282 (224 to 304) | 227 (192 to 261) | 1.24 | 400 |

The skeleton has no witnesses, recovery or demotion, and waits for two votes. [docs/benchmarks.md](../docs/benchmarks.md) has the release's figure.
[Further designs in the skeleton](disk-bytes-and-passes.md#further-designs-in-the-skeleton) failed as well: write-back in idle time, everything through the log, and unaligned writes written once.

## What stands in the way

1.5 times the reference's figure is about 340 MB/s, which is 83% of the saturation rate, and twice that figure exceeds it. At 342 MB/s a typical write already spends 1.6 of its 2.5 ms on a frame.
An episode in which the disk is two or three times slower therefore exceeds 5 ms, and such episodes had over half of the slowest 1%. Deferral removes only write-back from them.
The rest needs fewer disk requests and bytes for each write, or more than one disk for six nodes.
