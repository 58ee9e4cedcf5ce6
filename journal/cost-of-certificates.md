# The cost of certificates

With [certificates](certificates.md), a decision needs three votes, or two with stored positions. Two series compare 0.2.0 (965defd) with commits that have them.
Those commits contain other changes too, so the series do not isolate the certificates.
Both used nodes of 2 GiB. [Later measurements](node-size-and-host-cache.md) found disk stalls at that size, which probably explain the inconclusive results, and repeat the comparison with 1 GiB.

## Method

Release builds ran on an idle virtual machine with 32 cores. All nodes share its disk. Each commit ran three times, alternately, 965defd first, with no warm-up run.
Each run of the second series executed both commands:

```sh
qblock bench pressure --seed 1 --json --duration 30s
qblock bench pressure --seed 1 --json --node-down --rate 2000 --duration 10s
```

The first searches for the main figure: the highest MB/s at which writes of at most 64 KiB have a p99 of 5 ms.
It counts only if `is_target_met` is 1 and `repaired_block_count` is 0. The second uses a fixed rate with one node down.

## First series: 965defd against 64f99570

`--rate 4000 --duration 10s --seed 1`, about 119 MB/s. The disk was so noisy that 965defd also missed 5 ms, so this series shows only the CPU cost.
Each cell lists the three runs.

| Cluster | Measure | 965defd | 64f99570 |
| --- | --- | --- | --- |
| Healthy | p50, ms | 2.51, 1.88, 1.81 | 2.10, 3.07, 12.48 |
| Healthy | p99, ms | 17.4, 17.3, 18.8 | 101.4, 17.9, 1441.8 |
| Healthy | CPU, s/GB | 26.6, 27.3, 26.5 | 30.2, 31.9, 26.7 |
| Healthy | Disk requests per write | 7.9, 8.1, 8.3 | 9.5, 8.5, 5.9 |
| One node down | p50, ms | 2.22, 1.25, 1.22 | 3.95, 3.13, 4.35 |
| One node down | p99, ms | 22.8, 3.5, 3.5 | 35.8, 15.0, 117.8 |
| One node down | CPU, s/GB | 24.8, 26.4, 25.9 | 31.9, 35.0, 32.6 |
| One node down | Disk requests per write | 6.8, 8.4, 8.5 | 9.7, 11.0, 9.6 |

The median CPU time per GB rose by 14% on the healthy cluster and by 26% with one node down.

## Second series: 965defd against 958c724b

Latencies are in ms. `repaired_block_count` was 0 in every run.

The search for the main figure:

| Commit | Run | MB/s | Target met | p50 | p99 | p99.9 | Maximum | CPU, s/GB | Disk requests per write | Saturation, MB/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 965defd | 1 | 22.83 | yes | 1.03 | 2.27 | 3.66 | 9.79 | 35.98 | 13.23 | 106.92 |
| 965defd | 2 | 21.03 | yes | 1.14 | 2.54 | 9.15 | 27.90 | 40.16 | 13.05 | 226.63 |
| 965defd | 3 | 95.17 | **no** | 1.38 | 10.11 | 29.70 | 55.04 | 30.42 | 10.03 | 386.56 |
| 958c724b | 1 | 49.75 | yes | 1.60 | 4.58 | 8.38 | 22.27 | 41.39 | 13.11 | 334.18 |
| 958c724b | 2 | 43.07 | yes | 1.98 | 4.96 | 7.20 | 11.71 | 52.01 | 12.30 | 171.09 |
| 958c724b | 3 | 13.46 | yes | 1.63 | 3.65 | 5.09 | 6.69 | 59.03 | 14.94 | 426.43 |

One node down, at a fixed rate:

| Commit | Run | MB/s | Target met | p50 | p99 | p99.9 | Maximum | CPU, s/GB | Disk requests per write | Saturation, MB/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 965defd | 1 | 60.55 | no | 1.42 | 9.73 | 21.12 | 28.03 | 31.03 | 9.41 | 236.59 |
| 965defd | 2 | 60.71 | no | 1.55 | 21.63 | 113.66 | 124.42 | 35.99 | 9.39 | 328.96 |
| 965defd | 3 | 60.57 | no | 1.33 | 7.29 | 10.05 | 13.70 | 30.14 | 9.49 | 203.74 |
| 958c724b | 1 | 59.24 | no | 2.51 | 11.46 | 20.86 | 32.77 | 46.41 | 17.49 | 356.30 |
| 958c724b | 2 | 58.81 | no | 2.56 | 9.54 | 20.35 | 31.49 | 52.48 | 16.67 | 398.77 |
| 958c724b | 3 | 59.23 | no | 2.45 | 16.89 | 32.77 | 38.66 | 47.96 | 17.22 | 461.15 |

## What the second series shows

- With one node down, at the same rate, a write costs more. The medians rose by 77% for the p50, 55% for the CPU time per GB
  and 83% for the disk requests per write. None of these ranges overlap.
- On the healthy cluster, every run of 958c724b has a higher p50 and more CPU time per GB than every run of 965defd.
  The searches ended at different rates, so they do not give the size of that cost.
- With one node down, saturation was higher in every run of 958c724b. The cause was not examined, and 965defd's healthy saturation alone varied from 107 to 387 MB/s.

## What it does not show

- **Whether the main figure changed.** 965defd has two valid runs, of 21 and 23 MB/s, far below the 151 MB/s of [a446188](results-of-0.2.md), an earlier commit of 0.2.0.
  The runs of 958c724b range from 13 to 50 MB/s. The disk's varying speed is the likely cause, but it was not measured separately,
  and a446188 did not run in this series, so a regression before 965defd is not excluded.
- **Whether the p99 with one node down changed.** The ranges overlap, and both commits missed 5 ms in every run.
- **Whether the healthy saturation changed.** The ranges overlap.
