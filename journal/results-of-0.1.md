# Results of release 0.1.0

All figures are from commit `a34f55c`, shortly before that release, with default settings and the targets of that time.
[results-of-0.2.md](results-of-0.2.md) has the next release.

## Hardware

One KVM guest with 32 AMD EPYC vCPUs, 126 GiB and one virtio disk with ext4. It ran nothing else, but shares its host.
All copies share one disk, and the network is loopback, so compare the systems with each other and
not with other machines. The peer is Ceph 16 from Debian 12, which is not the current release. MB and GB are decimal.

## Commands

```sh
sudo apt-get install fio nbdkit qemu-utils ceph-mon ceph-mgr ceph-osd ceph-common python3-matplotlib
cargo build --release
benchmarks/compare.py results.csv                            # hardware, Ceph, qblock: about 12 minutes
benchmarks/compare.py results.csv --systems pressure full paths
benchmarks/compare.py quick.csv --systems qblock --jobs 'read-*' --rounds 1
benchmarks/compare.py benchmarks/results/comparison.csv --rounds 0   # report the stored runs
benchmarks/compare.py benchmarks/results/pressure.csv --rounds 0 --no-plot
```

Each run is appended to the CSV file, and the plot is saved beside it. The clusters need 25 GB (at most 49 GB for `pressure-50-large`) under
`--directory` (`/var/tmp`).

## Targets

The profiles behind the last column are from earlier commits, which the journal names.

| Target | Result | Bottleneck and attempts |
| --- | --- | --- |
| Main figure at 60% of the disk's limit | **Missed:** 144 of 661 MB/s, 22%, and one run of six found no rate. The [baseline](baseline.md) gives 53 MB/s | Patches are written twice, so a byte costs 4.6 disk bytes, and the target of 397 MB/s exceeds [what the disk sustains](#the-disk-limits-longer-and-larger-runs). [Pacing](write-pacing.md), [write latency](write-latency.md) |
| Main figure at 94% full within 0.9 of 50% full | **Missed:** 0.79 | [The disk is slower with more data](#the-disk-limits-longer-and-larger-runs). A half-full cluster with as much data was slower still |
| Write latency at depth 1 five times lower than Ceph's | **Missed** at 64 KiB: 3.9. Met at 4 KiB by the medians: 5.8, with 4.0 in one round | Seven wake-ups in series, and three copies on one disk. [Busy polling](copies-and-polling.md#busy-polling) saves a third, but is off by default |
| 4 KiB writes at 3 times Ceph (uniform) and 5 times (Zipf) | **Missed:** 2.3 and 3.6 | Each page goes to the log and then to its slot. The uniform target exceeds the disk's limit for the second step alone. [Write path](write-path.md#roofline) |
| 64 KiB and 1 MiB writes at 90% of the limit, and above Ceph | Met by the medians. At 1 MiB one round reached 84% | |
| 4 KiB Zipf reads at 2 times Ceph; 64 KiB at 1.5 times | Met by the medians: 2.0 and 2.2. At 4 KiB one round had 1.8 | |
| CPU per GB 8 times lower than Ceph's | **Missed:** 5.9, fio included | Mostly the kernel and the cipher. [Copies and page faults](copies-and-polling.md#roofline), [wake-ups](cpu-and-wake-ups.md) |
| At most 3.3 disk bytes per byte at 94% full | Met: 3.05 (one run) | |
| No write over 50 ms with a node killed | Met: at most 46.6 ms | |
| No write over 50 ms with a node paused | **Missed** in two runs of three: 57.4 and 50.9 ms | Not isolated. The job saturates the disk, and the longest write without a failure took 36 to 49 ms |
| 95% of the quota used before the first `ENOSPC` | Met: 95.2% (one run) | |

## The main figure

`qblock bench pressure` finds the highest write rate at which writes of up to 64 KiB have a p99 of at
most 5 ms. It runs 40 volumes through six gateways on six nodes of 2 GiB, with the water marks just above the
required copies. At 94% the nodes have 4 GiB and the default water marks. The load is open-loop, skewed and
verified: three writes per read, of 4 KiB to 1 MiB. Latency counts from the scheduled time.

The search bisects with steps of 3 s and repeats a failed step once. It then tries up to six falling rates for 10 s
each, and the result is the first that meets the p99. A run in which none does counts as 0. Demotions are the cached and
surplus copies dropped in those 10 s. Saturation is the last 2 s of the closed-loop warm-up. No request failed.

| Cluster | Stored data, GB | Main figure, MB/s: median (each run) | Saturation, MB/s |
| --- | --- | --- | --- |
| 85% full | 11 | **144** (199 / 145 / 0 / 143 / 133 / 164) | 502 / 543 / 530 in the first three |
| 50% full | 6.4 | **225** (225 / 213 / 253) | 445 / 444 / 460 |
| 94% full | 24 | **177** (142 / 198 / 177) | 362 / 512 / 415 |
| 50% of 7,700 MiB | 24 | **91.5** (0 / 91.5 / 136) | 455 / 395 / 385 |
| Hardware limit | 2.1 | **661** (598 / 717 / 661) | |

| Run | MB/s | IOPS | p50, ms | p99 | p99.9 | Maximum | Read p99 | Disk bytes per byte | CPU, s/GB | Demotions |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 85% full | 199 | 5077 | 1.1 | 4.35 | 7.55 | 19.6 | 3.81 | 4.56 | 21.1 | 619 |
| 85% full | 145 | 3694 | 0.735 | 2.58 | 8.64 | 13.8 | 1.92 | 4.61 | 20.6 | 339 |
| 85% full | None (235) | 6031 | 1.09 | **7.39** | 41 | 57.9 | 3.57 | 4.54 | 19.7 | 558 |
| 85% full | 143 | 3652 | 1.11 | 4.16 | 8.77 | 17.4 | 2.54 | 4.59 | 27.6 | 297 |
| 85% full | 133 | 3348 | 1.16 | 3.82 | 6.46 | 10.8 | 3.04 | 4.57 | 28 | 302 |
| 85% full | 164 | 4177 | 1.13 | 3.97 | 12.1 | 16.9 | 2.77 | 4.58 | 25.5 | 272 |
| 50% full | 225 | 5589 | 1.18 | 4.99 | 13.2 | 21.6 | 2.83 | 4.42 | 20.3 | 501 |
| 50% full | 213 | 5370 | 1.23 | 4.29 | 10.3 | 18.7 | 3.28 | 4.45 | 22.1 | 488 |
| 50% full | 253 | 6466 | 1.08 | 4.42 | 9.66 | 13.6 | 2.83 | 4.46 | 19.5 | 613 |
| 94% full | 142 | 3656 | 0.943 | 4.25 | 9.21 | 19.1 | 2.27 | 4.72 | 24.2 | 184 |
| 94% full | 198 | 4924 | 0.915 | 4.42 | 9.86 | 26.4 | 2.4 | 4.69 | 20.3 | 132 |
| 94% full | 177 | 4499 | 1.11 | 4.61 | 7.74 | 12.2 | 2.77 | 4.66 | 23.9 | 120 |
| 50% of 7,700 MiB | None (94.9) | 2501 | 0.891 | **11** | 22.7 | 28.4 | 4.99 | 4.74 | 26.3 | 0 |
| 50% of 7,700 MiB | 91.5 | 2340 | 0.867 | 2.8 | 6.24 | 11.1 | 2.19 | 4.72 | 27.6 | 0 |
| 50% of 7,700 MiB | 136 | 3438 | 0.895 | 3.52 | 6.4 | 11.1 | 2.56 | 4.69 | 23.9 | 0 |

"None" shows the last rate that a run tried. The first three runs at 85% alternated with the baseline. Those at 50% and 94% alternated
half an hour later. Those with 7,700 MiB followed, and then [the other three at 85%](lagging-member.md#cost-on-the-main-figure). **The runs are noisy:** those at 85% and 94% overlap,
so their order says nothing about the fill.

### The disk limits longer and larger runs

The hardware limit is a burst of 1.6 s on a file of 2 GiB, at about 2,000 MB/s. Without qblock, fio gets less from the virtual disk
for longer and on larger files:

| Durable random 64 KiB writes | Six successive runs of 10 s, MB/s | Their p99, ms |
| --- | --- | --- |
| 11 GiB | 1724, 1551, 1732, 1674, 1639, 1306 | 2.1 to 3.0 |
| 24 GiB | 1478, 1001, 607, 1027, 1385, 998 | 4.4 to 9.2 |

```sh
fio="fio --name=disk --filename=/var/tmp/disk --size=24G --direct=1 --ioengine=io_uring --refill_buffers --randrepeat=0 --norandommap --group_reporting"
$fio --rw=write --bs=1m --iodepth=8 --end_fsync=1
$fio --rw=randwrite --bs=64k --iodepth=16 --numjobs=2 --sync=dsync --time_based --runtime=10
```

In the first three runs at 85%, single steps of 3 s met the p99 at 392, 297 and 466 MB/s, but no confirmation of 10 s did above 199. In three of the first twelve runs,
one of them half full, some steps overloaded the cluster, and writes took over 1 s. The disk is the likely cause of both, but we did not record
its latency during these runs, and have not measured on a physical disk.

## Against Ceph RBD

Cells give the median, then each run. `8 x 16` is eight volumes at queue depth 16.

| Measure | qblock | Ceph RBD | Advantage | Hardware limit |
| --- | --- | --- | --- | --- |
| 64 KiB write at 105 MB/s, p99, ms | **1.83** (1.68 / 2.18 / 1.83) | **7.63** (7.63 / 6.39 / 10.2) | 4.2x |  |
| 64 KiB write, depth 1, p50, ms | **0.651** (0.643 / 0.692 / 0.651) | **2.57** (2.57 / 2.24 / 2.77) | 3.9x | **0.272** (0.272 / 0.239 / 0.272) |
| 4 KiB write, depth 1, p50, ms | **0.436** (0.436 / 0.528 / 0.428) | **2.51** (2.51 / 2.09 / 2.64) | 5.8x | **0.245** (0.272 / 0.189 / 0.245) |
| 4 KiB read, depth 1, p50, ms | **0.309** (0.289 / 0.309 / 0.309) | **0.502** (0.586 / 0.465 / 0.502) | 1.6x | **0.151** (0.179 / 0.132 / 0.151) |
| 4 KiB uniform write, 8 x 16, IOPS | **28684** (32340 / 28684 / 24037) | **12729** (12729 / 13501 / 10951) | 2.3x | **33084** (32698 / 33084 / 33675) |
| 4 KiB Zipf write, 8 x 16, IOPS | **47637** (59017 / 47637 / 43382) | **13325** (13325 / 14392 / 10977) | 3.6x |  |
| 64 KiB uniform write, 8 x 16, MB/s | **814** (902 / 814 / 656) | **320** (320 / 433 / 296) | 2.5x | **663** (593 / 706 / 663) |
| 1 MiB sequential write, 1 x 16, MB/s | **1108** (1318 / 1108 / 884) | **366** (366 / 409 / 351) | 3.0x | **1058** (941 / 1153 / 1058) |
| 4 KiB Zipf read, 8 x 16, IOPS | **224965** (285983 / 220789 / 224965) | **111315** (111315 / 120500 / 93361) | 2.0x | **279014** (256564 / 294813 / 279014) |
| 64 KiB Zipf read, 8 x 16, MB/s | **10054** (12214 / 10054 / 9283) | **4616** (4616 / 5689 / 4301) | 2.2x | **8736** (8277 / 9269 / 8736) |
| 64 KiB write, server CPU, s/GB | **5.47** (4.56 / 5.47 / 6.19) | **32.8** (32.8 / 26.9 / 35.9) | 6.0x |  |
| 64 KiB write, fio CPU, s/GB | **1.07** (0.94 / 1.07 / 1.22) | **5.74** (5.74 / 4.54 / 6.32) | 5.4x |  |
| 64 KiB write, 50% full, disk bytes per byte | **3.02** (3.02 / 3.02 / 3.02) | **3.11** (3.11 / 3.11 / 3.11) | 1.0x |  |
| 64 KiB write, 94% full, disk bytes per byte | 3.05 |  |  |  |
| 64 KiB write, 94% full, MB/s | 587 |  |  | **663** (593 / 706 / 663) |
| Longest write, no failure, ms | **37.4** (36 / 37.4 / 48.8) | **67.7** (67.7 / 61.1 / 77.5) | 1.8x |  |
| Longest write, node killed, ms | **32.7** (32.7 / 29.9 / 46.6) | **1978** (1978 / 1913 / 2004) | 60.5x |  |
| Longest write, node paused, ms | **50.9** (57.4 / 36.2 / 50.9) | **25905** (24915 / 26960 / 25905) | 508.9x |  |
| Longest write, node slowed, ms | **54.7** (54.7 / 47.9 / 78.5) | **404** (404 / 393 / 404) | 7.4x |  |
| Longest read, node slowed, ms | **6.98** (6.98 / 6.41 / 7.23) | **185** (184 / 185 / 185) | 26.5x |  |
| Required copies at the first ENOSPC, % | 95.2 |  |  |  |

![p99 latency against throughput](../benchmarks/results/comparison.svg)

The failure jobs run half full. The journal has runs with a slowed node
[at the write limit](write-back-space.md#fixes).

### Method

| Topic | Method |
| --- | --- |
| Clusters | The systems alternate, each on a new cluster: six nodes or BlueStore OSDs of 2 GiB, three copies, and eight filled volumes of 256 MiB. The 94% and `ENOSPC` jobs use nodes of 4 GiB |
| Ceph | librbd without its cache, 256 placement groups, settings for solid-state disks, no authentication or encryption |
| Load | fio 3.33, 4 s for a throughput job, with new incompressible data. Both systems reply only to durable writes, so it sends no flush. Zipf has the exponent 1.1, and those reads come largely from memory |
| Verification | Each page has an offset and a checksum. fio cannot verify a timed read job, so a verifying run of up to 0.5 s follows each one |
| Fixed rates | Poisson arrivals. fio counts latency from submission and not from the scheduled time, which understates it near saturation |
| Failures | 2 s into the 64 KiB write or 4 KiB read job, one node gets `SIGKILL` or `SIGSTOP`, or is stopped for 180 ms in every 200. The job continues for 0.8 s, or 4.8 s for the pause |
| Write limits | Direct random writes to a file, divided by three. They are durable except at 4 KiB. Group commit needs fewer flushes, so qblock can exceed them |
| Depth 1 limits | Unreplicated `qemu-nbd --cache=directsync` |
| Read limits | `nbdkit null`. It is a reference and not a strict bound |
| CPU | User and system time of all server processes, the gateway included. fio's time includes librbd or libnbd |
| Noise | Other guests delayed this one's vCPUs. In the three rounds, steal time was 2%, 4% and 4% of the CPU time used for qblock, 7%, 2% and 14% for Ceph, and 39%, 3% and 12% for the hardware limits, which are therefore probably too low. For the main figure it was 3% to 4% at 85% full, 2% to 9% for the baseline, and 2% to 25% at the other fills |

## Other operations

One run of `--systems paths --seconds 2`, on one connection to a volume of 256 MiB. The queue depth is 1
unless the name gives another.

| Job | p50 or duration, ms | p99, ms | MB/s |
| --- | --- | --- | --- |
| `new-1m-depth-16` | 22.4 | 92.8 | 589 |
| `new-64k` | 0.913 | 2.11 | 65.9 |
| `new-4k` | 0.75 | 1.93 | 4.96 |
| `overwrite-4k` | 0.586 | 1.52 | 6.46 |
| `overwrite-4k-unaligned` | 1 | 3.62 | 3.32 |
| `overwrite-512` | 1 | 2.54 | 0.472 |
| `overwrite-512-sequential` | 0.897 | 2.97 | 0.48 |
| `overwrite-4k-depth-32` | 1.86 | 6.98 | 61.2 |
| `read-1m-depth-16` | 16.2 | 53.7 | 845 |
| `read-4k-depth-32` | 1.58 | 7.5 | 61.7 |
| `read-4k-hot` | 0.253 | 2.31 | 11.9 |
| `read-64k-hot-depth-32` | 1.38 | 2.07 | 1489 |
| `first-read-plain` | 0.268 | 0.465 | 14.6 |
| `first-read-clone` | 0.289 | 0.489 | 13.6 |
| `convert-to-volume` | 606 |  | 443 |
| `convert-from-volume` | 807 |  | 333 |
| `import` | 433 |  | 620 |
| `export` | 517 |  | 519 |
| `block-status-1t` | 254 |  |  |
| `discard-1t` | 359 |  |  |
| `attach` | 12.7 |  |  |
| `restart-gateway` | 85.8 |  |  |
| `restart-node` | 48.5 |  |  |
| `restart-cluster` | 1150 |  |  |

| Jobs | Operation |
| --- | --- |
| `new-*` | First writes to a new volume, while the nodes' files grow |
| `first-read-*` | One 4 KiB read of each block of a plain volume, and of a clone above 32 snapshots |
| `convert-*`, `import`, `export` | `qemu-img convert`, `volume import` and `volume export` |
| `block-status-1t`, `discard-1t` | `qemu-img map` and a discard of an empty 1 TiB volume |
| `attach` | Starting `qemu-io` and writing once to a new volume |
| `restart-*` | From starting the killed processes to the first completed write |
