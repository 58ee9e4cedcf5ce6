# Where the time of a healthy write goes

## Problem

At 295 MB/s, 8c19da7f has a p99 of 9 ms and [the paced skeleton](../experiments/roofline) 3.6. We [traced every write](../experiments/write-trace) to find the difference.

All figures are for writes of at most 64 KiB in `bench pressure --quota 1GiB`, on an idle guest with 32 vCPUs, whose six nodes share one virtio disk. Hosts differ between tables.

## The stages

Mean µs, following the last of the three votes. *Typical* is p40 to p60, and *slow* p98 to p99.8. Each rate ran for 8 s.

| Stage | 180 MB/s: typical | Slow | 300 MB/s: typical | Slow | The same on tmpfs: slow |
| --- | --- | --- | --- | --- | --- |
| Load generator | 104 | 289 | 125 | 275 | 453 |
| NBD socket, to the gateway's device | 118 | 317 | 144 | 224 | 450 |
| Admission and block lock | 7 | 357 | 18 | 1,098 | 245 |
| Plan and checksums | 33 | 36 | 31 | 32 | 35 |
| Flow window | 1 | 1 | 1 | 1 | 0 |
| Send queue | 78 | 162 | 77 | 114 | 259 |
| **Cipher, socket and the wait for the node's thread** | 200 | **1,315** | 252 | **1,880** | 822 |
| Log space | 2 | 3 | 3 | 698 | 1 |
| Key lock, admission and the store's mutation | 12 | 16 | 11 | 15 | 9 |
| Write of a whole block | 0 | 41 | 1 | 183 | 49 |
| **Wait for a frame** | 303 | **684** | 390 | **1,491** | 249 |
| **Write and flush of the frame** | 697 | **2,580** | 1,332 | **4,201** | 1,029 |
| Earlier frames and the vote queue | 38 | 167 | 75 | 312 | 72 |
| Reply to the gateway | 163 | 382 | 223 | 359 | 377 |
| Certificate | 31 | 61 | 39 | 125 | 65 |
| NBD reply | 113 | 269 | 156 | 250 | 338 |
| p50 and p99, ms | 1.90 | 6.6 | 2.87 | 11.3 | 4.4 |
| The same build without the trace | 1.64 | 5.4 | 2.43 | 9.8 | |
| 965defd | 1.52 | 4.8 | 2.29 | 9.7 | |

**The limit.** A write needs four hops between threads, at about 0.1 ms each, and two passes through the device. Alone it takes about 0.4 ms in the skeleton.
At 300 MB/s the three copies are 900 MB/s, which occupy [the device](disk-tail.md#what-the-device-does) for 29% of the time; the product's 4.1 bytes per byte take 39%.
The skeleton, with pacing and three votes, has 1.9 and 4.4 ms there. So the typical write is at 1.3 times what this shape of system can do, and the p99 at 2.2 times.

## What the machine did meanwhile

| | 180 MB/s: typical | Slow | 300 MB/s: typical | Slow |
| --- | --- | --- | --- | --- |
| Write-back of all nodes that overlaps the frame: requests; MB | 10; 0.25 | 46; 2.2 | 30; 0.8 | 94; 3.6 |
| Durable writes that overlap it | 13; 0.7 | 31; 2.6 | 27; 2.2 | 44; 4.9 |
| While the request waits for the node: µs in which its thread is not parked | 158 | 1,257 | 230 | 1,854 |
| Of that, on a CPU | 143 | 784 | 214 | 1,268 |
| Preemptions; page faults | 0.2; 0 | 4.2; 0 | 0.2; 0 | 5.1; 0 |

At 300 MB/s the device completed 23,500 writes per second (p50 0.28 ms, p99 2.3), 1,700 writes of metadata, and 3,700 flushes, of which one was outstanding for 65% of the time.
The CPU with the disk's interrupt was 57% busy, and the median CPU 27%.

| p99, computed from the same writes | 180 MB/s | 300 MB/s |
| --- | --- | --- |
| As measured | 6.6 | 11.3 |
| Without the wait for block locks | 6.4 | 10.6 |
| Without the wait for the third vote | 5.1 | 8.6 |
| Only writes with no 1 MiB write in the 6 ms before them | 5.3 | 10.2 |

No single cause is half of the tail. Wrong guesses: block locks, which are at most 6% of the p99; flow control, page faults and wake-up latency, which are nothing.
