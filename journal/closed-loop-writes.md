# What limits closed-loop writes

## Problem

At 6937ac14 the render cache workload reached 0.77 of 0.2.0 (965defd), 4 KiB random writes 0.87 and an import 0.88
([runs](one-volume-on-several-cores.md#the-last-series)). We expected CPU time or a thread as the cause. **That was a wrong guess: all three are limited by the disk's requests, or by how many are in flight.**

Figures are from guests with 32 EPYC vCPUs that ran nothing else, with the clusters and jobs of `benchmarks/data_paths.py`. 0.2.0 is a release build, and the others have no link-time optimization.
Hosts differ and two were disturbed, so compare only within a table. `experiments/closed-loop-switches.patch` has the switches, on 621b24ac. Threads and disk were sampled from `/proc` before and after each job.

**In the release, these rows are still slower than in 0.2.0** ([runs](results-of-0.3.md#data-paths)).

## Where the time goes

0.2.0 against 8950e675, with jobs of 2 s on new clusters. The rates are all runs, and the other cells are medians.

| Job | Build | Rate | Busiest gateway thread; node thread, % | All CPU, cores | Disk writes per second | MB/s | Flushes per second | Busy, % | Queue |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Render cache, MB/s | 0.2.0 | 961, 849, 813 | 33; 46 | 5.0 | 13,200 | 1,951 | 2,700 | 89 | 10 |
| | 8950e675 | 846, 785, 834 | 26; 39 | 4.3 | 16,900 | 1,817 | 2,800 | 87 | 20 |
| 4 KiB, 8 x 16, thousand IOPS | 0.2.0 | 49, 46, 45 | 53; 64 | 9.2 | 46,000 | 1,296 | 3,900 | 99 | 28 |
| | 8950e675 | 44, 42, 43 | 49; 78 | 8.2 | 47,000 | 1,253 | 4,900 | 99 | 17 |
| 64 KiB, 8 x 16, thousand IOPS | 0.2.0 | 10.7, 9.2, 8.6 | 33; 56 | 5.9 | 37,000 | 1,838 | 2,500 | 98 | 60 |
| | 8950e675 | 9.5, 9.2, 8.8 | 30; 51 | 5.5 | 41,000 | 1,851 | 2,900 | 99 | 53 |
| Import, MB/s | 0.2.0 | 484, 523 | ; 38 | 2.3 in nodes | 9,800 | 2,092 | 1,500 | 92 | 10 |
| | 8950e675 | 449, 556 | ; 31 | 1.9 in nodes | 10,500 | 2,170 | 1,800 | 94 | 11 |
| Overwrite, 1 MiB at depth 16, MB/s | 0.2.0 | 702, 754 | 41; 40 | 4.2 | 6,800 | 1,878 | 1,500 | 73 | 7 |
| | 8950e675 | 630, 775 | 32; 30 | 3.2 | 6,700 | 1,819 | 1,600 | 75 | 7 |
| `qemu-img convert`, MB/s | 0.2.0 | 243, 276 | 22; 19 | 1.9 | 3,500 | 796 | 1,100 | 39 | 1.2 |
| | 8950e675 | 290, 286 | 22; 16 | 1.7 | 3,900 | 884 | 1,200 | 42 | 1.3 |

**The limit.** On another such host, fio's durable writes reached 3,683 MB/s into new space, and 4,638, 3,800 and 2,670 MB/s as overwrites of 1 MiB, 256 KiB and 64 KiB.
A third of that is the limit for three copies without any record. [A request costs](disk-time.md#the-devices-limits) 13 µs, a KB 0.15 µs and a flush 70 µs.

Four causes followed from this table:

1. **A write now ends at its third vote**, so the same depth keeps fewer copies in flight. In 0.2.0, third copies lagged outside the bound on a volume's started writes.
2. **Large writes were scattered over single slots.** 7bd6bbcf confined runs to 32 slots above the used ones, and a write that found no whole run took the lowest slots.
3. **An import still wrote 640 MB/s of zeros**, 30% of its disk bytes. [Their rule](node-size-and-host-cache.md) changed separately.
4. **A growth step takes an allocation and three syncs in sequence**, and a node of 1 GiB grew by only 8 MiB in each.

## Kept

| Change | Own gain | Cost |
| --- | --- | --- |
| A write's payload counts half against the 8 MiB of started writes | Overwrite 831 to 950 MB/s. Render cache 2 to 3%. Not measured alone for an import | One volume can queue twice as many large writes. Beside a large writer, the light volumes' p99 was 6.3 and 7.5 ms against 6.1 and 7.6, in one run on the most disturbed host |
| A growth step is an eighth of the used slots, up to four times the former step | Import 8 to 13% | Nodes below 8 GiB allocate up to four times as far ahead. Larger nodes already had the largest step, and gain nothing |
| A large write takes the longest runs, within up to 1,024 slots that no loan needs | With the previous row: render cache 409 to 461 MB/s, and 9,700 disk writes per second instead of 14,600 | The log's loan must grow the file further. A nearly full node keeps the former distance, and gains little |

The first change was measured as a bound of 16 MiB. That would also have doubled the started discards and small writes, which gain nothing.
The third helps while the free slots have runs. We did not measure a volume that is much larger than those 64 MiB after long random writes.

Render cache after 64 KiB writes and the compile workload, in runs of 1 s that alternated. The second host's vCPUs waited 301 s in 191 s.

| Host | Variant | MB/s | Disk writes per second |
| --- | --- | --- | --- |
| 1 | 0.2.0 | 852, 835, 852, 729, 736, 788 | 20,000 |
| | 8950e675 | 719, 759, 742, 740, 696, 683 | 27,000 |
| | Acknowledged at two votes, which breaks R20 | 747, 811, 780, 784, 695, 764 | 28,000 |
| | Shorter runs too, within 256 slots | 738, 748, 725, 746, 718, 680 | 24,000 |
| | And 16 MiB started | 820, 753, 755, 734, 714, 780 | 24,000 |
| | And windows of 16 MiB | 784, 823, 781, 738, 707, 771 | 25,000 |
| 2 | 0.2.0 | 415, 477, 468, 462, 444, 495, 453 | 10,800 |
| | Longest runs, within 32 slots | 309, 412, 405, 375, 433, 389, 428 | 14,700 |
| | And 16 MiB started | 354, 391, 418, 393, 454, 452, 409 | 14,600 |
| | **All three changes** | 344, 461, 495, 448, 498, 500, 443 | 9,700 |

**Wrong guess:** restoring the distance of 0.2.0 would suffice. The log now borrows the free slots that 0.2.0 had left to the runs, so the file had to grow further as well.

Import of 1 GiB into a new cluster, in MB/s. All rows but the first two and the last are without zeros.

| Variant | Host 3, disturbed | Host 1 | Host 2, disturbed |
| --- | --- | --- | --- |
| 0.2.0 | | 623, 667, 632 | 500, 429, 435 |
| 8950e675 | 558, 593, 585 | | |
| No zeros | 629, 652, 664 | | |
| 16 MiB started | | 793, 741, 727 | 632, 530 |
| 32 MiB started | | 748, 716, 753 | |
| Four times the growth step | 712, 659, 742 | | |
| That, and 32 MiB started | | 859, 834, 843 | |
| That, and windows of 16 MiB | 833, 855, 947 | 983, 937, 874 | |
| All three kept changes | | | 667, 586 |
| The same with the former zeros | | | 582, 576 |

The overwrite on host 1 reached 764, 858, 862, 877 MB/s with 0.2.0; 726, 873, 826, 835 with 8950e675; 847, 944, 994, 955 with 16 MiB; and 889, 981, 1,000, 954 with 32 MiB.

## Without gain

| Attempt | Result |
| --- | --- |
| Sending a stripe in parts of 256 or 512 KiB at once, so that a node writes while it receives | `qemu-img convert`: 311 and 318 MB/s against 328. Overwrite: 791 and 807 against 804 (host 3) |
| Parts of 256 KiB, encrypted on other threads from 128 KiB | 304 and 820 |
| No network threads | 322 and 820 |
| Network threads for 4 KiB writes too, as in 0.2.0 | 44, 43, 39, 42, 43 thousand IOPS against 44, 33, 42, 41, 39, for a fifth more CPU time (host 1) |
| Fixed windows of 16 MiB | A tenth more for an import, part of which may be the windows' first 0.3 s. Not kept, because the windows protect the other volumes |

## What stands in the way

- **4 KiB writes** are at the device's limit for requests. Once the logs had grown, both builds kept it fully busy with 62,000 to 66,000 writes and 3,300 to 3,700 flushes per second, mostly for write-back.
  0.2.0 reached 44, 43, 43, 44, 44 thousand IOPS, 8950e675 the figures above, and 8950e675 with two votes 46, 45, 44, 46, 45. So **the third vote costs about a tenth**, through a shorter disk queue: 29 against 35 to 39.
  Writing back a whole slot after reading it would by calculation take as long as its separate pages do. On tmpfs a node's thread is the limit, at about 40 µs for each copy:
  the store's accept and commit take 24%, frames 8%, compaction 9%, sends 14%, receives 14% and submissions 7%.
- **64 KiB writes** take 1.5 disk requests for each copy, and reach 69% of the bytes that fio wrote at that size on another host. The target of 1.3 times 0.2.0 would need 90%.
  On separate machines, their loss is [the certificate's](witness-round.md).
- **`qemu-img convert`** keeps one write of 2 MiB in flight. A trace of system calls on tmpfs and a busy Xeon gave 1.4 ms until the request had arrived, 0.8 for checksums and the plan,
  0.7 to 1.3 for the sends, 0.4 for the node's verification and copy, and 0.7 to 1.3 for its two writes. A request may not start before it is complete and has its space (R2), so these steps cannot overlap. `-W` overlaps several requests.

## Link-time optimization

Fat optimization [saved 4 to 8% of the CPU time on tmpfs, and nothing on the disk](where-the-cpu-time-goes.md#kept). Only `scripts/build-deb` set it, so the package held an executable that no check or benchmark had run.
The package now uses the release profile, which stays thin. None of the rows above is limited by CPU time, and the fat build's last half runs on one core.
`scripts/build-optimized` remains for those who want the tenth that profile-guided optimization gives.

We tried to repeat that measurement. Neither build had finished after 26 minutes at a low priority on a machine with three to six runnable threads for each core, so the decision rests on the earlier figures.

A new profile of the main workload on tmpfs had no function of ours above 1% of the time, and the kernel had 56%. The target of 0.65 times the CPU time [is still out of reach](where-the-cpu-time-goes.md#what-stands-in-the-way).
