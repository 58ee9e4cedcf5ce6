# Results of release 0.4.0, on one machine

Release builds of 965defd (0.2.0), 8950e675 (0.3.0) and 8d41c442 (0.4.0) alternated on one idle guest with 32 EPYC vCPUs, whose host withheld 25 CPU seconds in 29 minutes. Each round began with another build.
[The manual](../docs/benchmarks.md) has the commands and tables, and `benchmarks/results/release-0.4.csv` the runs. No run was discarded or repeated. Our own timeout ended the third round of the fill.
The closed loop and the jobs on one image used 6b790e9d on another guest. The commits after 8d41c442, which include a change to the write path of multi-attach volumes, were not timed.

## Where the time goes

The main job is 30 s of `bench pressure --quota 1GiB` at the highest rate that keeps a p99 of 5 ms. There is one machine, so the table gives the spread over the seconds instead of over machines.
Shares are from `/proc/stat` and the block device's counters, during the confirmation of each build's median search.

| | Limit | 0.2.0 | 0.3.0 | 0.4.0 |
| --- | --- | --- | --- | --- |
| Rate, MB/s | 595 | 234 | 275 | 276 |
| Typical write; slowest 1%, ms | 0.13 | 1.53; 4.99 | 1.89; 4.86 | 1.89; 4.19 |
| p99 of the median second; of the 90th percentile; of the worst, ms | | 4.9; 5.6; 6.4 | 4.7; 7.0; 11.5 | 4.2; 4.6; 4.8 |
| CPUs: user; kernel, with the sending; waiting for the disk, % | | 9.4; 11.0; 1.1 | 9.9; 12.8; 1.3 | 10.2; 12.8; 1.2 |
| Mean cores of one node | | 0.51 | 0.55 | 0.56 |
| Time with a disk request outstanding, %; mean queue | | 94; 9.0 | 97; 10.5 | 97; 10.4 |
| Disk writes; reads; flushes, thousand per second | | 36.7; 1.6; 7.2 | 43.4; 1.9; 7.0 | 43.8; 1.9; 7.1 |
| Disk writes, MB/s | 1,785 | 974 | 1,080 | 1,094 |

**The limit** is fio on the same guest. Durable random writes of 64 KiB at depth 32 reached 27,241, 26,195 and 27,390 per second, and three copies leave a third of that. One durable write of 4 KiB took 0.13 ms.
The main figure is 0.46 of that limit, and saturation, at 467 MB/s, 0.78.

**Writes wait for the one disk**, while three quarters of the CPU time is idle. We did not trace single writes again. In [the last trace](deferred-write-back.md#where-the-time-goes), the frame and the wait for it were two thirds of a slow write,
and most slow writes fell into episodes in which the device was slower.

The third search of 0.4.0 passed a short step at 287 MB/s, failed four confirmations from 283 down to 223 MB/s, and ended at 185. We did not trace why. [An earlier build](results-of-0.3.md#nodes-of-1-gib) had one such search too.

**At 200 MB/s the p99 of 0.4.0 was above that of 0.3.0 in each round:** 3.68, 4.45 and 3.81 ms against 3.17, 3.49 and 3.41. The cause is not isolated.
a40134b7 had no such gap in two pairs at 240 MB/s: 4.29 and 4.61 against 4.19 and 4.96. [Expanding large patches first](expansion-order.md) left the p99 unchanged within one cluster.

## The paths that were slower

[The last series](results-of-0.3.md#data-paths) had five write paths 8 to 21% below 0.2.0. No change of ours addresses them, yet this series has 0.94 to 1.00. Ratios against 0.2.0:

| Build and method | 4 KiB, 8 x 16 | 64 KiB, 8 x 16 | Compile | Render cache | Import |
| --- | --- | --- | --- | --- | --- |
| a40134b7, three clusters at once, three jobs of 1 s | 0.97 | 0.74 | 0.80 | 1.05 | |
| a40134b7, one at a time, after a warm-up, and with more jobs than 0.2.0 | 1.06 | 0.99 | 1.25 | 1.21 | 0.99 |
| a40134b7, two at once, two jobs of 1.5 s | 0.97 | 0.96 | 0.92 | 0.90 | |
| The same host, one at a time | 0.92 | 0.82 | 0.87 | 0.85 | |
| With the new order of expansions, four jobs of 1 s | 0.99 | 1.02 | 0.98 | 1.02 | |
| The same, acknowledged at two votes, which breaks R20 | 1.15 | 1.08 | 1.15 | 1.03 | |
| 8d41c442; 6b790e9d for the import | 0.98 | 0.97 | 0.99 | 0.94 | 0.99 |

The fifth and sixth rows had a second round, in which the host withheld its CPUs and rates fell by up to five sixths. It is not in the table.

- **Wrong guess: the loss came from running several clusters at once.** The third and fourth rows refute that. The script now runs one at a time anyway, because three exceed [the host's cache](node-size-and-host-cache.md).
- The same build ranges from 0.74 to 0.99 in one job, so these short jobs cannot establish a difference of a tenth.
- The two costs that a switch isolates are the third vote, up to 17% here, and [the short first writes](first-writes.md). Without those, an import reached 823 and 765 MB/s instead of 631 and 597.
  Larger growth steps and fixed windows of 16 MiB no longer change it (598 to 651).

## Targets

| Measure | Target | Result | Obstacle, and its measurement |
| --- | --- | --- | --- |
| Main figure | 1.5x | **1.18x** | 351 MB/s would be three quarters of saturation. The five short steps of 0.4.0 from 344 to 371 MB/s had a p99 of 5.8 to 10.2 ms. Six nodes share one disk, which is never idle |
| p99 of larger writes at 200 MB/s | 30 ms | 23.4 | |
| Closed loop at depth 32 | No less than a fixed rate | 401 MB/s, 1.30x | Met against the 349 MB/s that earlier builds sustained with a similar workload; that was not measured again. It is 0.91 of the rate at depth 2, presumably because of [the pending limits](expansion-order.md#kept-large-patches-first) |
| CPU time at 200 MB/s | 0.65x | **0.99x** | Over half of it is the kernel's. In a profile of an overloaded run, no function of ours exceeded 1.2% of its threads' time, while releasing spin locks, presumably in wake-ups, took 14% |
| 4 KiB write at depth 1 | 1.1x | **0.91x** | The reply [waits for the third vote](depth-one.md#the-stages). 0.2.0's runs range from 1,727 to 2,286 IOPS, and three earlier series gave 0.94, 1.01 and 1.17 |
| 64 KiB write at depth 1 | 1.6x | **1.49x** | The same. Three earlier series gave 1.28, 1.46 and 1.56 |
| 4 KiB random write | 1.3x | **0.98x** | The device's requests, [mostly for write-back](closed-loop-writes.md#what-stands-in-the-way), and the third vote |
| 64 KiB random write | 1.3x | **0.97x** | The three copies are 28,900 writes per second, and fio's durable writes reached 27,200. [Consecutive slots](expansion-order.md#rejected-consecutive-slots-for-single-blocks) did not last |
| 4 KiB read: depth 1; 8 x 16 | No slower; keep | 1.46x; 1.24x | 0.3.0 was not in this series |
| Render cache; import | No slower | **0.94x**; 0.99x | See above. The ranges overlap |
| Light volumes beside a bulk writer | 3.6 ms; 45% | **4.0 and 4.5 ms**; 62% | Not examined. The target is from another workload, and the earlier build had 3.9 to 9.6 ms in this one |
| Longest write with one node paused | 16 to 18 ms | **46 to 58** | Not examined. That target is from another workload too; this one takes 32 ms while healthy, and took 57 and 58 before |
| One node slow and one silent | 200 ms | **215 to 356** | Not traced. Presumably a write then [needs the slow node](waits-behind-slow-members.md), which pauses for 180 ms at a time |
| Fill at the first `ENOSPC` | 92% | 92.8% | |

Not measured: nodes of 2 GiB, 94% full, `excess-load`, and Ceph.
