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

## The node that pauses

Pacing had [shown no gain](paced-writes.md), because single members paused. In the slowest writes, the node's thread was runnable for the whole wait, and lost a third of it to preemptions.
We recorded its CPU: **59 to 87% of the slowest writes had waited for a node on the CPU that takes the disk's interrupt**, where nodes spent 2% of their time in an earlier run.
That CPU completes every write and starts every flush, and the scheduler moves a thread towards the CPU that wakes it. A node needs 60 to 70% of a CPU, and gets less there, so its queue grows until it leaves.

At 225 MB/s with the trace, seven variants alternated every 310 ms for 33 s. Each cell has two clusters; latencies are in ms. A third cluster, in which the disk stalled in a quarter of the periods, had a p99 of 7.5 to 12.4 in all variants.

| Variant | p50 | p99 | Slow writes: µs until the node's handler | Node on the interrupt's CPU | p99 of large writes |
| --- | --- | --- | --- | --- | --- |
| Neither | 2.02, 1.95 | 8.0, 6.9 | 2,000, 1,639 | 69%, 59% | 15, 14 |
| Pacing | 2.06, 2.01 | 9.4, 7.5 | 3,413, 2,154 | 87%, 76% | 28, 25 |
| Nodes avoid that CPU | 1.89, 1.93 | 5.6, 5.8 | 632, 562 | 0 | 13, 13 |
| **Both** | 1.98, 2.02 | **4.5, 4.5** | 356, 400 | 0 | 25, 24 |
| Both, with parts of 256 KiB | 1.94, 1.99 | 4.8, 4.7 | 365, 381 | 0 | 21, 20 |
| Both, and a part follows the second vote | 1.97, 1.92 | 4.9, 4.3 | 353, 368 | 0 | 25, 24 |
| Control: pacing, and nodes avoid another CPU | 2.03, 2.04 | 6.8, 6.8 | 1,933, 2,027 | 71%, 78% | 25, 26 |

So each change hid the other's gain, and [an earlier attempt](disk-tail.md#attempts) at the first was dismissed as noise.
The control was needed because this guest's kernel is booted with `sched_vcpu_pack=15`, which may treat threads with any affinity differently. It gains something, but leaves the pauses.

`disk/src/interrupts.rs` excludes the CPUs of the disk controller's MSI interrupts when a node starts. A disk with a queue for each CPU has no such CPU, so **this gain applies only to disks with few queues**,
and is probably largest here, where one CPU completes the writes of six nodes.

The product with both (e82d323a, before its last rebase), without the trace. It also has the changes to compaction that followed the first table. Phases of 3 s:

| p99, ms | About 177 MB/s | 237 | 293 | 355 | One search, with a confirmation of 6 s |
| --- | --- | --- | --- | --- | --- |
| Both, two clusters | 4.8, 4.0 | 5.3, 4.8 | 5.9, 7.0 | 7.6, 10.2 | 298 MB/s |
| 965defd, one cluster | 5.0 | 6.9 | 6.2 | 8.3 | 219 MB/s |

The fixed rates show that 298 MB/s is a good run, and not the usual one.

## The trace after pacing

A profiling build of the intermediate commit e82d323a, with the trace and a switch that disables pacing, in another guest. Each table or row is from one cluster.
The first repeats [the first trace](#the-stages), in mean µs, with two phases of 4 s at each rate.

| Stage | 180 MB/s: typical | Slow | 300 MB/s: typical | Slow |
| --- | --- | --- | --- | --- |
| Load generator | 95 | 220 | 102 | 217 |
| NBD socket, to the gateway's device | 103 | 251 | 113 | 203 |
| Admission and block lock | 5 | 154 | 6 | 524 |
| Plan and checksums | 30 | 47 | 28 | 28 |
| Flow window | 1 | 1 | 1 | 0 |
| Send queue | 64 | 143 | 60 | 104 |
| Cipher, socket and the wait for the node's thread | 143 | 285 | 184 | 259 |
| Log space | 2 | 2 | 2 | 2 |
| Key lock, admission and the store's mutation | 10 | 11 | 9 | 10 |
| Write of a whole block | 0 | 97 | 1 | 133 |
| Wait for a frame | 252 | 411 | 343 | 452 |
| **Write and flush of the frame** | 545 | **955** | 805 | **2,059** |
| Earlier frames and the vote queue | 30 | 39 | 35 | 92 |
| Reply to the gateway | 132 | 296 | 155 | 307 |
| Certificate | 26 | 81 | 28 | 66 |
| NBD reply | 98 | 242 | 120 | 279 |
| p50 and p99, ms | 1.54 | 3.2 | 2.00 | 4.7 |
| p99 without the wait for the third vote, ms | | 2.8 | | 4.2 |
| p99 of large writes, ms | | 22 | | 25 |

The slow writes' wait for the node's thread fell from 1.3 and 1.9 ms to 0.3, with 0.2 preemptions instead of 4 to 5. The wait for log space is gone.
At 300 MB/s, the frame and the wait for it are half of a slow write. The hosts differ, so only the next tables isolate pacing.

| Variants alternating every 310 ms | Paced: p50/p90/p99, ms | p99 of large writes | Not paced: p50/p90/p99 | p99 of large writes |
| --- | --- | --- | --- | --- |
| 300 MB/s, 16 s | 2.23/3.44/5.45 | 27 | 2.28/4.49/8.92 | 19 |
| 180 MB/s with one node down, 14 s | 2.76/4.40/6.94 | 26 | 2.81/4.65/8.42 | 16 |

The closed loop is `bench load` with 40 volumes of 16 MiB on six gateways, in runs of 2 s in the order paced, not, not, paced.

| `--depth` | Paced: MB/s | p99 of small writes, ms | Not paced: MB/s | p99 of small writes |
| --- | --- | --- | --- | --- |
| 4 | 84, 89 | 2.8, 2.2 | 95, 92 | 2.7, 2.8 |
| 16 | 257, 270 | 3.6, 3.1 | 274, 286 | 4.2, 3.8 |
| 64 | 523, 528 | 9.1, 8.6 | 519, 529 | 9.3, 9.6 |
| 256 | 563, 576 | 45, 43 | 601, 602 | 38, 38 |

**In a closed loop, pacing costs 5 to 7% of the throughput at three of the four depths.** That includes depth 256, where the latency rule should disable it and the p99 is also higher. [A later series](deferred-write-back.md#saturation) did not confirm the loss at that depth.

## What did not help

| Guess | Result |
| --- | --- |
| The runtime polls its sockets only every 61 tasks, so disk completions starve them | Worse. At 225 MB/s the p99 was 8.4 and 8.0 with 61, 9.5 and 9.5 with 7, and 10.9 and 9.3 with 2. The wait moved to the frames and votes |
| The node's links on a network thread; write-back submitted by io_uring's workers; a node with nice -10 | No gain in one run on a disturbed host, before the cause was known. Worth a repetition |
| While the disk stalls, writes spend hundreds of milliseconds in the `lock` stage, so hot blocks form convoys | A model of `WriteQueue` with a hot volume's traffic gives a p99 of 1.7 write latencies at 2 ms, and 3.3 at 160 ms, with or without the limit on merging. We conclude that the backlog waits for the volume's admission, which that stage includes. We did not separate the two in a trace |
| [A second version in flight](gateway-path.md#rejected-a-second-version-in-flight) | Not built again: by the first trace it can gain at most 6% of the p99 |

## What stands in the way

With both changes at 225 MB/s, the slow writes spend 2.0 to 2.2 ms on their frame and the wait for it, and about 0.4 ms each on the block lock, the way to the node and the reply.
Without the third vote the p99 would be 3.9 to 4.0 ms instead of 4.5. The typical write takes 2 ms, because it passes twice through one device that six nodes share.
Twice the reference's figure, about 400 MB/s, is this workload's saturation rate (403 to 434), so it needs fewer bytes and passes, and no further scheduling.

Pacing has a cost where a client waits for its large writes. In one run of 2 s on a busy machine, the mixed workload at depth 4 on four volumes wrote 193 MB/s with it and 216 without.
