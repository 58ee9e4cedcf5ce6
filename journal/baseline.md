# The baseline, and the total gain

The baseline is the first commit that ran the main job: tag `baseline`,
`f6c136ce9ffe941caf16f0fcc53567640b6d6f76`. Each comparison alternates it with a later commit on an idle
machine, with `qblock bench pressure` at its defaults (85% full).

## Against a34f55c

The runs are in `benchmarks/results/baseline.csv` and `pressure.csv`. The method is that of the next section.

| Run | MB/s | IOPS | p50, ms | p99 | p99.9 | Maximum | Read p99 | Disk bytes per byte | CPU, s/GB | Demotions |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Baseline | 31.2 | 831 | 1.25 | 4 | 7.71 | 9.09 | 3.23 | 4.87 | 60.4 | 0 |
| a34f55c | 199 | 5077 | 1.1 | 4.35 | 7.55 | 19.6 | 3.81 | 4.56 | 21.1 | 619 |
| Baseline | 52.9 | 1445 | 0.863 | 3.31 | 6.14 | 9.92 | 2.27 | 4.89 | 40.3 | 0 |
| a34f55c | 145 | 3694 | 0.735 | 2.58 | 8.64 | 13.8 | 1.92 | 4.61 | 20.6 | 339 |
| Baseline | 65.6 | 1627 | 1.01 | 4.93 | 10 | 16.2 | 2.54 | 4.75 | 40 | 0 |
| a34f55c | None (235) | 6031 | 1.09 | **7.39** | 41 | 57.9 | 3.57 | 4.54 | 19.7 | 558 |

The median rose from 52.9 to 145 MB/s, **2.7 times**, if the third run counts as 0. Saturation rose from 203, 240 and 224 MB/s to
502, 543 and 530, and CPU time per GB fell by half.

That third run passed a step of 3 s at 466 MB/s. Its confirmations start at that rate and stop at half of it, and all six failed. We did not
repeat the run, or change the search after seeing it. `compare.py` had taken such a run's last rate as a result, which would have given a
median of 199; it now counts 0.

Both commits got about two thirds or less of the figures below, on a guest with 2% to 9% steal time instead of under 0.5%. We did not
alternate a34f55c with bbd83c3, so a change between them is neither shown nor excluded. At 94% full this guest gave 177 MB/s, where bbd83c3 had 23
on a disk that fell to 324 MB/s with 24 GiB; at 50% the figures were 225 and 257.

## Against bbd83c3

The runs are in the same files at commit 992dfdc. c8190ad
[changed the benchmark](write-pacing.md#changes-to-the-benchmark), so the baseline was built with the new search:

```sh
git checkout baseline && git checkout bbd83c3 -- crates/qblock-bench/src/search.rs && cargo build --release
```

Two differences in method remain. Each binary used its own load generator, and only bbd83c3 reads for up to 10 s
before the search. Those reads warm its caches, and they make its nodes demote, which the baseline's did not.
We did not measure the effect of either difference.

| Run | MB/s | IOPS | p50, ms | p99 | p99.9 | Maximum | Read p99 | Disk bytes per byte | CPU, s/GB | Demotions |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Baseline | 78.5 | 2014 | 1.23 | 4.32 | 7.04 | 34.8 | 3.57 | 4.77 | 40.4 | 0 |
| bbd83c3 | 212 | 5266 | 1.57 | 4.67 | 8.26 | 27.5 | 3.94 | 4.5 | 26.7 | 657 |
| Baseline | 93.9 | 2317 | 1.36 | 4.83 | 7.23 | 12.6 | 3.87 | 4.7 | 38.9 | 0 |
| bbd83c3 | 300 | 7625 | 1.74 | 4.51 | 7.33 | 16.3 | 4.25 | 4.48 | 23.5 | 865 |
| Baseline | 74.5 | 1887 | 1.29 | 4.7 | 7.55 | 11.7 | 3.49 | 4.74 | 41.9 | 0 |
| bbd83c3 | 238 | 6051 | 1.56 | 4.38 | 7.93 | 31.9 | 4.13 | 4.52 | 25.1 | 531 |

The median rose from 78.5 to 238 MB/s, **3.0 times**, and the ranges do not overlap. Saturation, which is measured before
those reads and without a search, rose from 292, 280 and 263 MB/s to 449, 372 and 419.

The baseline itself gave 1.8 times its figure in the next section, on another guest and with the new search. The step from
150 to 238 MB/s is therefore no measure of the changes since 48492f0. [write-pacing.md](write-pacing.md#result) has a direct comparison.

### The fio jobs at 48492f0 and bbd83c3

These are the medians of two separate runs of `benchmarks/compare.py`. Ceph did not change between them.

| Measure | 48492f0 | Ceph in that run | bbd83c3 | Ceph in that run |
| --- | --- | --- | --- | --- |
| 4 KiB write, depth 1, p50, ms | 0.799 | 2.8 | 0.733 | 4.88 |
| 64 KiB write, depth 1, p50, ms | 1.2 | 2.93 | 1.11 | 5.47 |
| 4 KiB uniform write, IOPS | 23,548 | 10,443 | 17,350 | 8,997 |
| 64 KiB uniform write, MB/s | 621 | 427 | 546 | 311 |
| 1 MiB sequential write, MB/s | 904 | 504 | 829 | 317 |
| 64 KiB write, server CPU, s/GB | 10.7 | 33.1 | 8.15 | 33.3 |

The disk's limit at 64 KiB fell from 597 to 367 MB/s. Except for the CPU time, the better write ratios thus come mostly from a slower Ceph.

Uniform 4 KiB writes cost 6.07, 9.16 and 10.1 disk bytes per byte, against 6.27, 6.11 and 6.13 before, and their p99 was 26 to 47 ms
instead of 15 to 17. We suspected a regression, but the cause was [older](lagging-member.md).
The extra bytes did not recur when that job ran alone, without the jobs that precede it. The commits alternated on a guest that was
also running builds and tests, so the rates are noisy:

| Commit | IOPS | Disk bytes per byte |
| --- | --- | --- |
| 48492f0 | 14,065; 23,031; 18,857 | 5.84; 6.02; 5.94 |
| bbd83c3 | 26,336; 6,313; 18,631 | 6.07; 4.99; 5.94 |

## Against 48492f0

Both commits used the search from before c8190ad.

| Run | MB/s | IOPS | p50, ms | p99 | p99.9 | Maximum | Read p99 | Disk bytes per byte | CPU, s/GB | Demotions |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Baseline | 43.6 | 1090 | 1.43 | 4.8 | 7.65 | 18.2 | 4.42 | 4.72 | 51.4 | 113 |
| 48492f0 | 150 | 3817 | 1.29 | 4.42 | 6.37 | 9.92 | 4.61 | 4.56 | 30.2 | 16 |
| Baseline | 59.2 | 1445 | 1.36 | 4.86 | 8.03 | 10.7 | 3.71 | 4.68 | 45.7 | 0 |
| 48492f0 | 184 | 4644 | 1.44 | 4.99 | 7.23 | 28.7 | 5.09 | 4.54 | 29.1 | 458 |
| Baseline | 38 | 949 | 1.24 | 4.13 | 10.4 | 17.8 | 3.79 | 4.71 | 48.1 | 0 |
| 48492f0 | 101 | 2520 | 1.26 | 4.13 | 6.21 | 10.4 | 4.51 | 4.57 | 34.7 | 333 |

The median rose from 43.6 to 150 MB/s, 3.4 times, and the ranges do not overlap. Other guests delayed the
baseline's first run by a quarter of its CPU time. [write-latency.md](write-latency.md) has the changes.

## Against 369344a, before those changes

| Run | MB/s | IOPS | p50, ms | p99 | p99.9 | Maximum | Read p99 | Disk bytes per byte | CPU, s/GB | Demotions |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Baseline | 44 | 1055 | 1.42 | 6.33 | 10.6 | 14.3 | 5.31 | 4.71 | 53.7 | 0 |
| 369344a | 9.12 | 244 | 1.25 | 2.93 | 5.63 | 9.02 | 3.58 | 4.72 | 58.3 | 0 |
| Baseline | 43.8 | 1123 | 1.29 | 4.35 | 7.36 | 12 | 3.57 | 4.78 | 49.4 | 0 |
| 369344a | 70.9 | 1787 | 1.23 | 4.7 | 9.54 | 13.2 | 5.25 | 4.58 | 38.4 | 110 |
| Baseline | 57 | 1439 | 1.43 | 4.83 | 7.81 | 12.4 | 3.65 | 4.75 | 49.7 | 0 |
| 369344a | 48.7 | 1244 | 1.16 | 4.96 | 9.86 | 16.6 | 5.09 | 4.6 | 41 | 84 |

| Median | Baseline | 369344a | Conclusion |
| --- | --- | --- | --- |
| Main figure, MB/s | 44.0 | 48.7 | **No demonstrated gain:** the ranges overlap. The baseline's first run exceeded 5 ms |
| p50, ms | 1.42 | 1.23 | 13% lower, and lower in every run |
| CPU, s/GB | 49.7 | 41.0 | 18% lower, but it depends on the rate that a run found |
| Disk bytes per client byte | 4.75 | 4.60 | 3% lower |
| Read p99, ms | 3.65 | 5.09 | Worse in two runs of three |

The baseline reported no demotion during its measured phases, and neither did the first run of 369344a.

The target is 60% of the disk's 571 MB/s. The median latency is a quarter of the 5 ms limit, so the
tail decides the figure, and lowering the cost of a typical request did not move it. The search is
also fragile: a bisection never returns to a rate at which one 3 s step failed, which is the likely
cause of the run at 9 MB/s.

One earlier run (309701a) of 64 KiB overwrites at 94% full gave 38.5 MB/s, against 298 here. On
another machine with 1.25 GiB nodes the job gave 127 to 319 MB/s. The cause was not found.
