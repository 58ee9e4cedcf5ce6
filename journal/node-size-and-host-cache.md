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

So the disk becomes slow at the total size of six 2 GiB nodes without qblock. We presume that the host throttles writes once too many distinct pages of its cache are dirty; **this is not confirmed**.
The slowdown probably explains the inconclusive series.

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

## Conclusions

- **The main figure is lower:** by 43%, 30% and 10% in the three rounds, and by 29% in the median. The ranges overlap, so the size of the loss is uncertain.
  Each search's costs are at its own rate, and a lower rate costs more per GB in both commits.
- **With one node down, a write costs more.** The medians rose by 100% for the p50, 137% for the p99, 25% for the CPU time per GB and 26% for the disk requests. None of these ranges overlap.
  Only one run, of 965defd, kept a p99 of 5 ms, so the other five are latencies at a fixed rate and not valid main figures.
- Saturation shows no change: the ranges overlap.
- Commits after 9ac74b2a were not measured in this series.
