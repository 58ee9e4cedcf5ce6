# Cost of the fixes

The current section is [At c12a618](#at-c12a618). The sections before it measure earlier commits.

## At 52d1e9c

`qblock bench pressure --rate 2000 --duration 15s --seed 1`, with and without `--node-down`, on an idle machine with 32 cores
and one virtual disk. 965defd and 52d1e9c alternated three times. Each run wrote about 60 MB/s. These are all the runs.

| Measure | 965defd | 52d1e9c |
| --- | --- | --- |
| Write p99, healthy, ms | 2.67, 3.25, 3.02 | 3.79, 5.28, 5.09 |
| Write p99, one node down, ms | 3.17, 3.50, 3.23 | 4.32, 4.67, 4.48 |
| CPU time, healthy, s/GB | 31.1, 35.4, 34.2 | 40.7, 47.8, 46.2 |
| CPU time, one node down, s/GB | 30.1, 34.0, 32.3 | 38.7, 40.6, 41.5 |
| Disk requests per write, healthy | 11.9, 11.4, 11.8 | 20.0, 20.0, 20.4 |
| Disk requests per write, one node down | 9.9, 9.8, 10.1 | 18.5, 18.2, 18.5 |

Two of the three healthy runs missed the p99 of 5 ms at this rate. The main figure, the highest rate that meets it, was not
searched, but must be far below the 151 MB/s of 0.2.0 on this hardware.

The fixes were not measured one by one. The added requests fit the sync of the
[witness file](bugs/restored-node-votes-without-witnesses.md), which here shares the one disk with all stores.

## With the gateways' witness table

The same commands, with 965defd and ef20b09 alternating three times. Every read was verified. The host was noisier, above all in ef20b09's first run.

| Measure | 965defd | ef20b09 |
| --- | --- | --- |
| Write p50, healthy, ms | 1.05, 1.48, 1.18 | 3.23, 2.85, 2.35 |
| Write p50, one node down, ms | 1.07, 1.22, 1.22 | 3.49, 2.70, 2.65 |
| Write p99, healthy, ms | 3.63, 8.57, 2.99 | 14.91, 13.44, 5.31 |
| Write p99, one node down, ms | 2.85, 5.02, 11.71 | 57.09, 5.50, 14.59 |
| CPU time, healthy, s/GB | 30.3, 34.4, 33.4 | 45.5, 44.1, 44.7 |
| CPU time, one node down, s/GB | 28.5, 31.3, 29.0 | 45.5, 44.0, 42.4 |
| Disk requests per write, healthy | 11.7, 10.7, 11.8 | 18.7, 19.0, 21.1 |
| Disk requests per write, one node down | 10.0, 10.0, 9.7 | 17.4, 19.4, 19.3 |

## At c12a618

965defd and c12a618, each built with `cargo build --release --locked -p qblock`, alternated three times, 965defd first and without
warm-up runs, on an otherwise idle virtual machine with 32 AMD EPYC cores. Each run executed
`target/release/qblock bench pressure --rate 2000 --duration 15s --seed 1 --json` once healthy and once with `--node-down`.
These are all the runs, in order. All 12 commands exited with status 0, and their measured phases had no request errors and no
repaired blocks. Latencies are those of writes of at most 64 KiB.

| Measure | 965defd | c12a618 | Ratio of medians |
| --- | --- | --- | --- |
| Write p50, healthy, ms | 1.16, 1.06, 1.21 | 2.46, 3.17, 2.27 | 2.1 |
| Write p50, one node down, ms | 1.06, 1.35, 1.05 | 3.26, 3.74, 2.88 | 3.1 |
| Write p99, healthy, ms | 3.04, 2.75, 2.98 | 6.05, 8.89, 7.93 | 2.7 |
| Write p99, one node down, ms | 2.93, 3.55, 2.83 | 7.26, 8.00, 6.43 | 2.5 |
| CPU time, healthy, s/GB | 33.91, 31.00, 35.12 | 46.25, 53.72, 44.76 | 1.4 |
| CPU time, one node down, s/GB | 28.37, 34.23, 28.57 | 58.12, 61.28, 53.09 | 2.0 |
| Disk requests per write, healthy | 11.56, 11.83, 11.60 | 20.31, 19.71, 21.39 | 1.8 |
| Disk requests per write, one node down | 9.92, 9.88, 10.23 | 24.07, 24.91, 26.09 | 2.5 |
| Write throughput, healthy, MB/s | 59.60, 60.18, 58.64 | 59.85, 59.96, 58.74 | 1.0 |
| Write throughput, one node down, MB/s | 58.81, 59.40, 59.57 | 59.13, 59.27, 60.14 | 1.0 |
| Missed blocks in the whole command, healthy | 19, 15, 1 | 68, 0, 0 | |
| Missed blocks in the whole command, one node down | 16539, 16723, 16908 | 16975, 16945, 16907 | 1.0 |
| Time that the virtual CPUs waited for the host, per run, s | 2.68, 8.12, 3.35 | 5.28, 38.65, 1.27 | |

c12a618 missed the p99 of 5 ms in all six measurements, and 965defd stayed below it in all six. The host was noisiest in
c12a618's second run, but its third run, with the least CPU wait, missed the target too. The request rate is fixed, so equal
throughput does not mean equal capacity. The highest rate that meets the target was not searched.

With one node down, c12a618 costs more than ef20b09 did in the previous section: 24.1 to 26.1 disk requests per write against
17.4 to 19.4, and 53.1 to 61.3 CPU s/GB against 42.4 to 45.5. Those two commits were not alternated with each other, and the cause
was not investigated.
