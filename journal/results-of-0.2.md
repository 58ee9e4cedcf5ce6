# Results of release 0.2.0

The comparisons alternate release 0.1.0 (`b706ca5`) with the new code on an idle 32-core virtual machine.
[docs/benchmarks.md](../docs/benchmarks.md) has the method, and [results-of-0.1.md](results-of-0.1.md) the earlier figures.

## The first pass: targets and single runs

**The main figure did not improve.** Its median is lower, within the release's range. The search ran on a446188, and the other rows on
9007bcb in another guest. The runs are `pressure-0.2.csv`, `fio-b706ca5.csv` and `fio-9007bcb.csv` in `benchmarks/results/`.
[flow-control.md](flow-control.md#result) has the overload targets.

| Measure | 0.1.0 | 0.2.0 | Ratio of medians | Target |
| --- | --- | --- | --- | --- |
| Main figure, MB/s | 225 / 259 / 0 | 197 / 230 / 177 | 0.88 | 2x: **missed** |
| Its CPU time, s/GB | 26.5 / 25.3 / 28.7 | 25.6 / 23.9 / 26.1 | 0.96 | 12: **missed** |
| Its disk bytes per byte | 4.52 / 4.49 / 4.54 | 4.06 / 4.04 / 4.09 | 0.90 | 3.6: **missed** |
| Its disk requests per write | 9.85 / 8.85 / 10.9 | 8.19 / 7.52 / 9.02 | 0.83 | 4: **missed** |
| Its workload at saturation, MB/s | 509 / 436 / 516 | 529 / 536 / 559 | 1.05 |  |
| Its p99 at 178 MB/s, ms | 1,532 / 1,253 / 32.5 | 47.6 / 57.1 | 0.04 |  |
| The same, one node down | 391 / 268 / 92.2 | 26.1 / 5.05 | 0.06 |  |
| Compile, MB/s | 400 / 400 / 375 | 320 / 403 / 482 | 1.01 | A gain: **missed** |
| Login storm, MB/s | 1,107 / 1,007 / 1,056 | 528 / 763 / 1,218 | 0.72 | A gain: **slower** in two runs |
| Render cache, MB/s | 939 / 787 / 864 | 548 / 489 / 765 | 0.63 | A gain: **slower** in every run |
| 4 KiB write, depth 1, IOPS | 1,130 / 1,282 / 1,203 | 1,442 / 1,343 / 1,291 | 1.12 | 1.5x: **missed** |
| 64 KiB write, depth 1, IOPS | 930 / 771 / 810 | 818 / 918 / 809 | 1.01 | 1.5x: **missed** |
| 4 KiB read, depth 1, IOPS | 2,466 / 2,769 / 2,473 | 2,923 / 3,199 / 2,710 | 1.18 | 1.4x: **missed** |
| 4 KiB uniform write, 8 x 16, IOPS | 23,679 / 23,254 / 23,877 | 35,426 / 50,049 / 46,005 | 1.94 | The disk's limit, not remeasured |
| 4 KiB Zipf write, 8 x 16, IOPS | 37,991 / 38,050 / 39,259 | 34,554 / 37,946 / 39,857 | 1.00 | 1.5x: **missed** |
| Login storm, write p99, ms | 6.78 / 7.44 / 6.78 | 27.1 / 31.1 / 7.83 | 4.00 |  |
| Render cache, write p99, ms | 42.2 / 41.7 / 38.5 | 118 / 102 / 43.8 | 2.45 |  |
| 4 KiB write, depth 1, disk bytes per byte | 6.04 / 6.05 / 6.05 | 17.5 / 18.3 / 18.8 | 3.02 |  |
| 64 KiB write, depth 1, disk bytes per byte | 3.19 / 3.19 / 3.19 | 6.35 / 6.34 / 6.35 | 1.99 |  |
| Missed copies in a whole run of the main figure | 559 / 2 / 16 | 80 / 57 / 38 | 3.56 | 0: **missed** |

- The release's third search confirmed no rate and counts as 0. Its last attempt had a p99 of 151 ms at 163 MB/s.
- The main figure's costs are at each run's own rate. No confirmed phase needed repair; the missed copies include the saturated warm-up.
- The second guest was noisy. The release saturated there at 189 to 419 MB/s, against 436 to 516 in the first, so 178 MB/s was often near
  its limit. Neither commit met 5 ms at that rate, and a node down gave the lower median p99 on both. The vCPUs waited
  14, 21 and 17 s for the host in the release's runs, and 70, 18 and 1 s in the others, of which the last was shorter.
- The fixed rates ran for 8 s. The new code's third runs were skipped for lack of time. The fio jobs ran for 5 s, or 2 s at depth 1.
- Writes at depth 1 cost two to three times the disk bytes. Neither this nor the two slower workloads were profiled.
- Not measured here: tmpfs, 50% and 94% full, the search with a node down, the first `ENOSPC`, the other fio jobs and Ceph.

## The second pass: 4996379

It added [the gateway's collector](gateway-path.md), [the node's vote queue](request-path.md), [windows that ignore bursts](standing-queues.md)
and [two changes of the store](disk-tail.md). These are runs 4 to 6 of `pressure-0.2.csv` and `overload.csv`.

**The main figure is lower than the release's for the second time, and now outside its range.** The median write is faster and saturation is
higher, so the loss is in the tail. We did not isolate it. The candidates are the second sync of whole blocks (R17) and the borrowed log's memory: the
vCPUs waited 17, 4 and 1 s for the host, against 0.6 in the release's runs. The new code's runs took 148 to 205 s against 85 to 94, which fits
several failed confirmations after short steps had passed. A run of 45 s at a fixed rate on a busy machine showed no trend over time.

| Measure | 0.1.0 | 0.2.0 | Target |
| --- | --- | --- | --- |
| Main figure, MB/s | 178 / 154 / 225 | 126 / 151 / 151 | 2x: **missed**, 0.85x |
| Its p50, ms | 1.49 / 1.48 / 1.58 | 1.41 / 1.38 / 1.33 | |
| Its CPU time, s/GB | 29.5 / 31.9 / 26.9 | 31.1 / 27.9 / 27.9 | 12: **missed** |
| Its disk bytes per byte | 4.55 / 4.56 / 4.52 | 4.15 / 4.10 / 4.13 | 3.6: **missed** |
| Its disk requests per write | 10.4 / 10.7 / 9.6 | 9.4 / 9.1 / 9.2 | 4: **missed** |
| Its workload at saturation, MB/s | 370 / 370 / 424 | 427 / 513 / 527 | |
| Missed copies in those runs | 61 / 2 / 0 | 1 / 0 / 22 | 0: **missed** |
| Missed copies in `overload saturation` | 0 / 3 / 1 | 0 / 0 / 0 | Met |
| Light p99 beside a large writer on another gateway, ms | 80 / 80 / 79 | 4.2 / 3.7 / 3.2 | Met |
| On the same gateway | 77 / 68 / 70 | 3.6 / 3.7 / 3.8 | Met |
| That writer's share of its throughput: other; same gateway | All | 48 / 55 / 62%; 56% each | Half: missed once |
| That writer alone, MB/s | 920 / 1,130 / 1,095 | 893 / 839 / 791 | **Lower** |
| 64 KiB writes at saturation, MB/s | 723 / 844 / 750 | 692 / 383 / 689 | **Lower** |
| Slow and silent node: longest light write, ms | 8,847 / 4,030 / 2,720 | 414 / 252 / 256 | Met |
| The heavy volumes meanwhile, MB/s | 322 / 388 / 289 | 110 / 95 / 77 | The price of bounded debt |
| Longest write, node killed, ms | 37 / 41 / 50 | 32 / 40 / 28 | Met |
| Node paused | 40 / 40 / 33 | 32 / 30 / 39 | Met. The 130 ms of a busy machine did not recur |
| Ten times the capacity, workstation mix: share of the peak | 142 / 45 / 48% | 93 / 95 / 87% | 90%: missed once |
| Gateway memory then, MiB | 7,106 / 7,890 / 7,812 | 2,795 / 2,785 / 3,010 | **Missed**: above the sum of its limits |

The fio rows are in [docs/benchmarks.md](../docs/benchmarks.md), from `fio-4996379.csv` and `fio-b706ca5-second.csv`. Against their targets: depth 1 gave 1.45x and 0.87x for
writes (1.5x) and 1.92x for reads (1.4x), and Zipf writes 0.94x (1.5x). **All three untuned workloads are slower**: 0.91x, 0.75x and 0.88x. A lone whole block, as in
each first write to a clone, is written twice. The first `ENOSPC` came at 95.5%, in one run. The baseline and 94% against 50% full were not measured.

## Workloads that nothing was tuned to

The store and the request path were tuned on the mix of `qblock bench pressure`. The three job files in `benchmarks/workloads/`
were written afterwards, without reading that code, and committed before their first comparison. They are models, not traces.
