# Cost of the fixes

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
[witness file](bug-restored-node-votes-without-witnesses.md), which here shares the one disk with all stores.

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
