# Node size and the host's cache

Problem: with six nodes of 2 GiB, [the comparison with 0.2.0](cost-of-certificates.md) was inconclusive, because 0.2.0 (965defd) itself missed the p99 of 5 ms at low rates.
Decision: compare with nodes of 1 GiB on this host. All runs used release builds on an idle guest with 32 AMD EPYC vCPUs. Latencies are in ms.

## 2 GiB against 1 GiB

965defd and 2c3d2353 alternated three times with `qblock bench pressure --rate 6000 --duration 15s` (179 MB/s). Each cell lists p50/p99 of the three runs.

| Node size | 965defd | 2c3d2353 |
| --- | --- | --- |
| 2 GiB | 12.0/315, 2.1/631, 1.9/358 | 4.5/520, 14.3/322, 13.1/651 |
| 1 GiB | 1.4/4.1, 1.4/4.4, 1.4/4.8 | 2.2/7.8, 2.2/7.4, 2.2/7.7 |

## The disk without qblock

Before each run, fio wrote random 32 KiB blocks with `O_DSYNC` at 12,000 per second (Poisson arrivals, io_uring): three times for 3 s within 2 GiB, then three times for 3 s within 12 GiB.

| Range | Runs | p99 |
| --- | --- | --- |
| 2 GiB | All 18 | 1.0 to 2.8 |
| 12 GiB | The six first runs | 1.3 to 1.7 |
| 12 GiB | The twelve later runs | 4.9 to 49 in ten, 1.5 in two |

So the disk becomes slow at the total size of six 2 GiB nodes without qblock. The slowdown probably explains the inconclusive series.

A later series of searches with 2 GiB had three alternating rounds. 6d2cbf9f reached 21, 31 and 73 MB/s, of which the last missed the p99 target, and 965defd 14, 9 and 15.

## The host's rule

We cannot see the host, so the rule is inferred. A probe with 24 threads made direct writes at Poisson arrivals to a file of 12 GiB, and printed the p99 of every 1 or 2 s.
All its random writes were synced, except in the last two rows. The last five rows are from three further hosts.

| Writes | Result |
| --- | --- |
| Sequential, 1 MiB | 3.9 GB/s for the first 7.9 GB, then 600 to 660 MB/s |
| Then 32 KiB at 600 MB/s, within the last GiB; within the first | p99 0.8 to 1.1; 9 to 12 |
| The same within 12 GiB | 1.0 for 2 s, or 36,000 writes. Then only 300 MB/s, at 6 to 8 |
| At 100 MB/s, after a pause | 0.6 for 12 s, or 37,000 writes. Then 4.3 |
| After 35 s without writes, 800 MB/s within 3 GiB; 6 GiB; 9 GiB | 0.8; 0.9; about 5, at about 500 MB/s |
| After a fill and 36 s without writes, **4 KiB at 12 MB/s** | 0.5 to 1.0 for 10 s, or about 33,000 writes. Then up to 11 for 16 s, 0.5 for 12 s, and 5 again |
| After 4 s more, 4 KiB at 40 MB/s | 0.6 for 1 s, then 6 to 7 |
| qblock at 180 MB/s, phases of 5 s | 100, 868, 1,180, 1,343, 1,196, **7.5**, 1,491, 823, 840, 1,278, 1,303, **7.1**, 848, 1,229, 1,278, 1,614, 1,114 |
| 4 KiB at 40 MB/s, in a file that was only allocated | 0.3 for all 12 s, or 117,000 writes |
| Then 64 KiB at 200 MB/s | 0.6 for 14 s, 9 to 18 for 8 s, and 0.6 again |

1. A flush does not clean the host's cache, and rewriting a dirty page is free.
2. At about 8 GB of dirty data the host writes it back. That takes 8 to 25 s, during which the device stalls for several milliseconds at a time, even at a low rate.
3. **The host counts dirty data in units that depend on the first write**, presumably the large folios of its page cache. After a fill with 1 MiB requests, about 35,000 scattered
   writes reach the limit whether they have 4 or 32 KiB, which gives a mean unit of about 400 KB.

Six nodes of 1 GiB stay below the limit. Two such clusters in a row can exceed it if the filesystem gives them different blocks, which probably explains some collapses at that size.

With 2 GiB the product makes 35,000 scattered writes in about 5 s at 180 MB/s. A confirmation of 30 s without a stall then needs about a sixth of that rate, which is what the searches find.
**With nodes of 2 GiB, the main figure measures the host's cache.**

| Design | Why it does not help (calculated) |
| --- | --- |
| Reuse the last freed slot first | Overwrites scatter the hot blocks over the file, so that slot is in a random unit too. And most scattered writes are write-back, whose offset is fixed |
| Keep hot blocks together | They and the logs then take about half of the limit, and the cold volumes dirty the rest in about 9 s |
| A shorter log | More write-back, so more scattered writes |
| A segment log | It writes 2.7 times the data of three copies at 85% full, so 8 GB in 30 s is 33 MB/s |

### Small first writes

The third point suggests a design: grow the data file with zeros in requests of 16 KiB that cannot be merged, so that the host's units are that small.
With that change to 6937ac14, nodes of 2 GiB saturated at 492 MB/s. At 180 MB/s, 19 of 20 phases of 5 s had a p99 of 9 to 19, and one of 41, instead of about 1,000 in the table above.
That is one run, on another host and without a control there. **It avoided the collapse, but no phase met 5 ms**, and we ran no search with it.

We did not merge it. It takes 64 times the requests for each growth and makes every reservation wait for them. It helps only on blocks that the host has not cached yet, and
only if the host keeps flushed data dirty, which is not a durable disk. 8950e675 has the change as `experiments/small-first-writes.patch`. [A form without zeros](first-writes.md) was merged later.

## 965defd against 9ac74b2a, with 1 GiB

Each of three rounds ran the first command on 965defd and then on 9ac74b2a, and then the second command likewise. All runs used the load generator of 9ac74b2a, with `--executable`. There was no warm-up run.

```sh
qblock bench pressure --quota 1GiB --duration 30s --step-duration 2s
qblock bench pressure --quota 1GiB --rate 6000 --duration 5s --node-down
```

A search is invalid if it misses its target or repairs blocks. All six met the target, and none of the twelve runs repaired a block.
The p50 and p99 are those of writes of at most 64 KiB. Requests and flushes are the disk's, per write.

The search for the main figure:

| Commit | Round | MB/s | p50 | p99 | Large writes' p99 | CPU, s/GB | Of which gateways | Requests | Flushes | Disk bytes per byte | Saturation, MB/s | Missed blocks | p99.9 | Maximum | Reads' p99 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 965defd | 1 | 214 | 1.48 | 4.5 | 10 | 24.0 | 10.3 | 7.9 | 1.30 | 4.16 | 488 | 1 | 6.9 | 12 | 3.9 |
| 965defd | 2 | 134 | 1.44 | 4.4 | 10 | 29.8 | 12.5 | 9.5 | 1.81 | 4.21 | 389 | 0 | 6.8 | 15 | 3.9 |
| 965defd | 3 | 174 | 1.50 | 4.9 | 11 | 26.7 | 11.4 | 8.7 | 1.52 | 4.16 | 397 | 8 | 8.2 | 16 | 4.0 |
| 9ac74b2a | 1 | 123 | 1.63 | 5.0 | 12 | 31.1 | 12.6 | 10.3 | 1.96 | 4.21 | 430 | 0 | 7.0 | 13 | 3.5 |
| 9ac74b2a | 2 | 94 | 1.55 | 4.4 | 10 | 34.0 | 13.5 | 11.2 | 2.26 | 4.25 | 385 | 0 | 6.7 | 13 | 3.6 |
| 9ac74b2a | 3 | 157 | 1.50 | 4.4 | 10 | 26.5 | 10.8 | 9.7 | 1.84 | 4.18 | 418 | 0 | 6.8 | 12 | 3.2 |

One node down, at a fixed rate:

| Commit | Round | MB/s | p50 | p99 | Large writes' p99 | CPU, s/GB | Of which gateways | Requests | Flushes | Disk bytes per byte | Saturation, MB/s | Missed blocks |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 965defd | 1 | 176 | 1.77 | 5.8 | 12 | 26.0 | 12.1 | 6.8 | 1.21 | 3.47 | 387 | 17,637 |
| 965defd | 2 | 171 | 1.59 | 5.2 | 11 | 26.5 | 12.3 | 7.2 | 1.37 | 3.52 | 403 | 17,874 |
| 965defd | 3 | 177 | 1.29 | 3.7 | 9 | 23.1 | 10.2 | 7.8 | 1.60 | 3.55 | 488 | 17,872 |
| 9ac74b2a | 1 | 177 | 3.31 | 12.3 | 20 | 34.0 | 15.1 | 8.9 | 1.40 | 3.55 | 352 | 17,755 |
| 9ac74b2a | 2 | 180 | 3.18 | 12.9 | 20 | 32.5 | 14.3 | 9.1 | 1.43 | 3.56 | 390 | 18,054 |
| 9ac74b2a | 3 | 179 | 2.70 | 9.5 | 15 | 30.3 | 13.0 | 9.6 | 1.66 | 3.58 | 399 | 17,923 |

### Conclusions for 9ac74b2a

- **The main figure is lower:** by 43%, 30% and 10% in the three rounds, and by 29% in the median. The ranges overlap, so the size of the loss is uncertain.
  Each search's costs are at its own rate, and a lower rate costs more per GB in both commits.
- **With one node down, a write costs more.** The medians rose by 100% for the p50, 137% for the p99, 25% for the CPU time per GB and 26% for the disk requests. None of these ranges overlap.
  Only one run, of 965defd, kept a p99 of 5 ms, so the other five are latencies at a fixed rate and not valid main figures.
- Saturation shows no change: the ranges overlap.

## 965defd against 83224714, with 1 GiB

83224714 [paces large writes](paced-writes.md) and keeps nodes [off the CPU of the disk's interrupt](write-trace.md#the-node-that-pauses). The search is the first command above, with the load generator of 83224714,
in a fresh guest and without a warm-up run. Each round ran 965defd first. All six searches met the target and repaired no block, and no run was discarded.

| Commit | Round | MB/s | p50 | p99 | Large writes' p99 | CPU, s/GB | Of which gateways | Requests | Disk bytes per byte | Saturation, MB/s | Missed blocks | p99.9 | Maximum | Reads' p99 | Whole command, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 965defd | 1 | 261 | 1.49 | 4.6 | 10.4 | 21.9 | 9.5 | 7.4 | 4.10 | 440 | 1 | 6.7 | 13 | 3.9 | 68 |
| 965defd | 2 | 227 | 1.50 | 4.9 | 11.1 | 23.6 | 10.1 | 7.9 | 4.14 | 473 | 7 | 7.5 | 15 | 3.9 | 97 |
| 965defd | 3 | 192 | 1.42 | 4.6 | 10.8 | 25.2 | 10.8 | 8.7 | 4.15 | 439 | 3 | 7.0 | 16 | 3.9 | 136 |
| 83224714 | 1 | 304 | 1.87 | 4.5 | 25.0 | 21.2 | 9.4 | 7.3 | 3.91 | 427 | 0 | 6.7 | 16 | 3.1 | 97 |
| 83224714 | 2 | 224 | 1.78 | 4.3 | 24.4 | 24.3 | 10.5 | 8.6 | 3.94 | 359 | 0 | 7.7 | 22 | 3.1 | 158 |
| 83224714 | 3 | 282 | 1.86 | 4.7 | 25.2 | 21.9 | 9.7 | 7.5 | 3.92 | 400 | 0 | 7.4 | 17 | 3.0 | 100 |

### Conclusions for 83224714

- **The main figure's median is 24% higher**, and the rounds differ by +17%, -1% and +47%. The ranges overlap, and the gain of 55 MB/s is less than 965defd's own range of 68, so three rounds do not establish it.
- **Large writes have 2.3 times the p99**, and twice the p50: 6.6 to 7.0 against 3.5 to 3.6. The p50 of small writes is 25% higher, and 19% in the round with equal rates.
- **Saturation is 9% lower**, and lower in every run than in any of 965defd. In [one closed-loop trial](write-trace.md#the-trace-after-pacing), pacing cost 5% at the greatest depth; we did not examine the rest.
- The disk writes 5% fewer bytes, and the p99 of reads is 22% lower. Neither pair of ranges overlaps.
- 965defd's own median was 174 in the previous series and 227 in this one, so figures of different series are not comparable.
- Not measured in this series: nodes of 2 GiB, and one node down.
