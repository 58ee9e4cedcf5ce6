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
