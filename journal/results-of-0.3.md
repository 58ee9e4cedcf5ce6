# Results of release 0.3.0

Release builds of 965defd (0.2.0) and 0.3.0 alternated on guests with 32 EPYC vCPUs. [The manual](../docs/benchmarks.md) has the commands, and `benchmarks/results/release-0.3.csv` every run. No run was discarded or repeated.
The series with 2 GiB used cdc805cf on one guest. All others used the release executable, in the order below, on another.

## Nodes of 2 GiB

**Short first writes did not end the host's stalls.** Two searches of 0.3.0 had attempts of 30 s with a p99 of 1.2 to 3.1 s at 230 to 310 MB/s, and ended without a confirmed rate. The third confirmed 141 MB/s.
The first search of 0.2.0 confirmed no rate either. The ratio of the last attempts' medians, 8.5, therefore means nothing. The vCPUs waited 2, 1 and 7 s in the runs of 0.2.0, and 1, 25 and 80 s in the others.

| Measure | 0.2.0 | 0.3.0 |
| --- | --- | --- |
| Last attempt, MB/s | 16.6 (92.7, 16.6, 13.3) | 141 (153, 122, 141) |
| Its p50, ms | 1.14 (1.73, 1.02, 1.14) | 1.68 (1.44, 1.71, 1.68) |
| Its p99, ms | 3.12 (17.4, 2.54, 3.12) | 6.05 (6.05, 6.27, 4.86) |
| Its p99 of larger writes, ms | 9.54 (34.1, 8.83, 9.54) | 24.5 (24.2, 25.6, 24.5) |
| Its CPU time, s/GB | 37.6 (27.7, 37.6, 42.3) | 29.4 (26.4, 31.4, 29.4) |
| Its disk bytes per byte | 4.25 (4.09, 4.25, 4.28) | 4.02 (4.02, 4.02, 3.96) |
| Its disk requests per write | 13.8 (9.35, 13.8, 14) | 10.4 (10.4, 10.7, 10.3) |
| The workload at saturation, MB/s | 219 (194, 540, 219) | 347 (487, 347, 297) |

## Nodes of 1 GiB

The ratio of 1.26 repeats [the earlier 1.24](node-size-and-host-cache.md). The third search of 0.3.0 passed short steps at 296 and 334 MB/s, and then failed its longer attempts down to 212. We did not trace why.
The vCPUs waited 13 s in all. 0.2.0 missed 0, 10 and 2 copies, and 0.3.0 none.

| Measure | 0.2.0 | 0.3.0 | Ratio |
| --- | --- | --- | --- |
| Main figure, MB/s | 230 (229, 247, 230) | 290 (290, 300, 164) | 1.26 |
| Its p50 of writes up to 64 KiB, ms | 1.5 (1.58, 1.5, 1.49) | 1.95 (2.02, 1.95, 1.55) | 1.30 |
| Its p99 of those, ms | 4.77 (4.99, 4.77, 4.7) | 4.58 (4.58, 4.61, 3.87) | 0.96 |
| Its p99.9, ms | 7.3 (7.42, 7.26, 7.3) | 8.1 (7.26, 9.09, 8.1) | 1.11 |
| Its maximum, ms | 18.3 (18.4, 18.3, 15.9) | 16.8 (16.8, 53, 13.6) | 0.92 |
| Its p99 of larger writes, ms | 10.7 (11.4, 10.7, 10.7) | 25 (25.3, 25, 23.7) | 2.34 |
| Its p99 of reads, ms | 4.02 (4.35, 4.02, 3.86) | 3.12 (3.14, 3.12, 2.88) | 0.78 |
| Its CPU time, s/GB | 23.1 (23.5, 22.3, 23.1) | 21.7 (21.7, 21.2, 26.3) | 0.94 |
| Its disk bytes per byte | 4.11 (4.11, 4.1, 4.12) | 3.91 (3.91, 3.9, 4.01) | 0.95 |
| Its disk requests per write | 7.6 (7.6, 7.47, 7.75) | 7.37 (7.12, 7.37, 10.3) | 0.97 |
| Its workload at saturation, MB/s | 478 (433, 506, 478) | 434 (427, 434, 483) | 0.91 |

## Data paths

**The gains of [the closed-loop changes](closed-loop-writes.md) did not show in the release.** The render cache, 4 KiB and 64 KiB writes at 8 x 16 and the import were slower than 0.2.0 in every pair.
The vCPUs waited 226 s in these 272 s, but both clusters shared each round. The changes had been measured before the short first writes and the deferred slot writes were merged, and the combination was not profiled.

| Job | 0.2.0 | 0.3.0 | Ratio |
| --- | --- | --- | --- |
| One volume's read, depth 16, MB/s | 798 (798, 615, 1,059) | 1,026 (1,026, 587, 1,563) | 1.29 |
| The same over four connections | 926 (926, 507, 1,079) | 1,074 (1,074, 772, 1,610) | 1.16 |
| The same at depth 1 | 280 (260, 280, 437) | 401 (401, 376, 616) | 1.43 |
| One volume's overwrite, depth 16, MB/s | 557 (557, 387, 800) | 580 (580, 414, 841) | 1.04 |
| `volume import`, MB/s | 445 (445, 288, 453) | 374 (374, 287, 445) | 0.84 |
| `volume export`, MB/s | 714 (714, 605, 827) | 825 (972, 825, 708) | 1.16 |
| `qemu-img convert` to a volume, MB/s | 205 (205, 193, 260) | 206 (206, 201, 257) | 1.00 |
| 4 KiB write, depth 1, IOPS | 1,839 (2,113, 1,839, 1,149) | 1,849 (1,924, 1,849, 1,090) | 1.01 |
| 64 KiB write, depth 1, IOPS | 831 (831, 924, 581) | 1,185 (1,185, 1,256, 618) | 1.43 |
| 4 KiB read, depth 1, IOPS | 3,890 (3,890, 4,612, 2,358) | 4,309 (4,309, 5,523, 2,541) | 1.11 |
| 4 KiB uniform write, 8 x 16, IOPS | 39,530 (39,530, 40,404, 18,502) | 33,449 (33,449, 37,447, 18,063) | 0.85 |
| 64 KiB uniform write, 8 x 16, IOPS | 9,559 (9,559, 10,375, 6,547) | 8,176 (8,176, 9,365, 6,017) | 0.86 |
| 4 KiB Zipf read, 8 x 16, IOPS | 149,014 (157,193, 149,014, 43,319) | 195,079 (205,237, 195,079, 53,791) | 1.31 |
| Compile, MB/s | 464 (484, 464, 225) | 428 (490, 428, 175) | 0.92 |
| Login storm, MB/s | 1,219 (1,286, 1,219, 280) | 1,237 (1,237, 1,288, 341) | 1.01 |
| Render cache, MB/s | 789 (844, 789, 515) | 626 (723, 626, 464) | 0.79 |

## Ceph

The vCPUs waited 24 s in 246 s. The target of twice Ceph is missed for 64 KiB and 1 MiB writes, which share its disk limit, and for 64 KiB reads.

| Job | Ceph 16 | 0.3.0 | Ratio |
| --- | --- | --- | --- |
| 4 KiB write, depth 1, IOPS | 409 (360, 409, 412) | 1,981 (1,871, 2,281, 1,981) | 4.84 |
| 64 KiB write, depth 1, IOPS | 362 (306, 385, 362) | 1,100 (1,100, 1,388, 1,095) | 3.04 |
| 4 KiB read, depth 1, IOPS | 1,769 (1,564, 1,769, 2,065) | 3,931 (3,931, 4,189, 3,918) | 2.22 |
| 4 KiB uniform write, 8 x 16, IOPS | 11,889 (9,432, 11,889, 12,107) | 49,265 (47,437, 49,265, 49,433) | 4.14 |
| 4 KiB Zipf write, 8 x 16, IOPS | 11,606 (11,274, 11,640, 11,606) | 36,649 (37,749, 35,175, 36,649) | 3.16 |
| 64 KiB uniform write, 8 x 16, IOPS | 8,166 (7,004, 8,251, 8,166) | 9,090 (8,453, 9,832, 9,090) | 1.11 |
| Its servers' CPU time, s/GB | 28.2 (30.2, 28, 28.2) | 8.73 (9.27, 8.47, 8.73) | 0.31 |
| 1 MiB sequential write, MB/s | 602 (540, 602, 613) | 787 (811, 787, 749) | 1.31 |
| 4 KiB Zipf read, 8 x 16, IOPS | 93,368 (86,345, 93,368, 94,694) | 202,767 (201,344, 207,601, 202,767) | 2.17 |
| 64 KiB Zipf read, 8 x 16, IOPS | 68,023 (62,892, 68,023, 68,866) | 114,247 (106,190, 117,442, 114,247) | 1.68 |

## One node down

The first run of 0.2.0 stalled, and we did not examine why.

| Measure | 0.2.0 | 0.3.0 | Ratio |
| --- | --- | --- | --- |
| Rate, MB/s | 180 (168, 180, 184) | 175 (177, 175, 168) | 0.97 |
| p50, ms | 1.47 (81.9, 1.47, 1.29) | 2.62 (2.8, 2.62, 2.13) | 1.78 |
| p99, ms | 4.8 (586, 4.8, 4.09) | 5.92 (6.27, 5.92, 4.8) | 1.23 |
| CPU time, s/GB | 21.8 (21, 23.4, 21.8) | 31.6 (31.8, 31.6, 30.4) | 1.45 |
| Disk requests per write | 7.38 (4.29, 7.38, 7.68) | 9.82 (9.6, 9.82, 11.1) | 1.33 |
| The workload at saturation, MB/s | 441 (441, 417, 455) | 392 (263, 392, 467) | 0.89 |

## Overload and fill

Time allowed two runs, or one at 50% full, and none of 0.2.0. The light p99 on the same gateway and the longest writes beside a paused or slow node are higher than before these changes (4.6, 43 and 391 ms), on another host.
The larger bound on started writes is a candidate for the first and the last, and was not isolated. The fill runs used `--rate 8000 --duration 5s`.

| Measure | 0.3.0 |
| --- | --- |
| `large-writer`: the writer alone, MB/s | 797, 808 |
| Beside light volumes on another gateway, MB/s | 489, 453 |
| On the same gateway, MB/s | 439, 498 |
| Light p99 alone, ms | 2.02, 2.21 |
| Light p99 on another gateway, ms | 4.45, 3.92 |
| Light p99 on the same gateway, ms | 5.28, 9.6 |
| `node-failure`: longest write while healthy, ms | 37.6, 37.4 |
| Killed, ms | 34.8, 34.8 |
| Paused, ms | 56.8, 57.6 |
| Paused with all controllers, ms | 39.2, 50.7 |
| `slow-and-silent`: longest light write, ms | 500, 1,180 |
| Light p99, ms | 344, 375 |
| Longest heavy write, ms | 2,007, 2,408 |
| `excess-load`: share of the peak, mixed | 0.96, 0.85 |
| Share of the peak, writes of 256 KiB | 1.03, 1.06 |
| Gateway memory, MiB | 2,757, 2,577 |
| 94% full: rate, MB/s | 242, 238 |
| 94% full: p99, ms | 181, 57.6 |
| 94% full: saturation, MB/s | 283, 292 |
| 50% full: rate, MB/s | 233 |
| 50% full: p99, ms | 7.42 |
| 50% full: saturation, MB/s | 585 |
