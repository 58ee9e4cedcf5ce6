# The baseline, and the total gain

The baseline is the first commit that ran the main job: tag `baseline`,
`f6c136ce9ffe941caf16f0fcc53567640b6d6f76`. It alternated with
`369344a5ed163e9eb278f43ae970bd07ca4eb296` on an idle machine, with `qblock bench pressure` at its
defaults (85% full). The baseline's runs are in `benchmarks/results/baseline.csv`.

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
