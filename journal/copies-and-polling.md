# Copies, page faults and polling

Problem: at 9ca45ab a 64 KiB write cost the servers about 680 µs of CPU time, and the target allows 215.
A write at depth 1 took 0.8 or 1.2 ms, and the target is about 0.57. **Both are still missed with default
settings.**

Each variant had its own cluster of six nodes with eight volumes of 64 MiB, and all were up at once. The fio jobs
of `compare.py` ran on them in turn, for 0.6 s each, in alternating order. A figure is the median ratio of
4 to 7 such rounds, with the rounds won in parentheses. Builds had no link-time optimization, and ran on an idle
32-vCPU guest unless the text says "8 vCPUs". Those guests were much noisier. The short runs and small volumes give
higher rates than `compare.py`, so use only the ratios.

## Roofline

`perf` of 64 KiB writes at 8 x 16, at 9ca45ab on 8 vCPUs, for the gateway and all nodes together:

| Work | µs per write | Avoidable? |
| --- | --- | --- |
| TCP sends and receives, with their wake-ups | 170 | Only the pacing timers |
| The rest of the kernel: disk, scheduler, page faults | 100 | Only the faults |
| AES-GCM, at 8 GB/s, and CRC-32C | 60 | No |
| `memmove` | 70 | Mostly |
| The rest of user space. No function reaches 3% | 220 | Partly |

The kernel and the cipher alone exceed the target, so it needs something other than kernel TCP. The last row
appears to be cache misses: its hottest functions are those that first touch an index entry or a new allocation.
The guests have no performance counters to confirm that.

At depth 1, waking another vCPU costs the sender 23 µs, and the gateway does so four times per write. An
unreplicated `qemu-nbd` takes 0.33 ms at 4 KiB, which leaves 0.23 ms for two more hops and two more copies on the disk.

## Kept

CPU time per request, relative to 9ca45ab. Each row includes those above it, so a change's own gain is the step.
At 4 KiB and for reads, steps of this size are within the noise.

| Change | Commit | 64 KiB write | 1 MiB write | 4 KiB Zipf write | 64 KiB Zipf read | Cost |
| --- | --- | --- | --- | --- | --- | --- |
| Reno instead of BBR on loopback | 3bfbcb4 | 0.98 (4/4) | 0.95 (4/4) | 0.99 | 0.96 | None known. Other connections keep the system's choice |
| The last freed heap block is reused first | 8c40bbd | 0.96 (4/4) | 0.91 (4/4) | 0.97 | 0.99 | `unsafe` code, and up to 14 MiB per active thread |
| Writes without the arena (rejected below) | | 0.91 | 0.89 | 0.97 | 0.95 | |
| Each payload is its own segment of a frame | 446cc27 | 0.88 (4/4) | 0.82 (4/4) | 0.96 | 0.94 | 32 more bytes per payload, and a thread-local beside serde |

The last build also had the huge-page option that is rejected below. Segments without either rejected change gave 0.97 and
0.95 for the first two jobs (8 vCPUs).

Reno was [rejected once](write-latency.md#what-did-not-help), when only the latency was measured. BBR's timers and their
interrupts were a tenth of the profile of 1 MiB reads. Decoding without a copy was
[rejected once](cpu-and-wake-ups.md#rejected) too, as slices of one buffer per frame. Now a cached page keeps only its own
buffer alive, and replies share their payload as requests did.

All changes together, c06e0fc against a18ba64:

| Job | Rate | CPU time per request |
| --- | --- | --- |
| 64 KiB write, 8 x 16 | 1.01 | 0.92 (5/5) |
| 1 MiB sequential write | 1.07 (4/5) | 0.85 (5/5) |
| 4 KiB write, uniform; Zipf | 1.00; 1.05 (3/5) | 0.93 (5/5); 0.94 (4/5) |
| Zipf read, 4 KiB; 64 KiB | 1.01; 1.03 (5/5) | 0.97; 0.97 |
| 1 MiB read from the gateway's cache, one volume | 1.21 (5/5) | 0.84 (5/5) |
| 4 KiB read at depth 32, one volume | 0.84 (2/5) | 1.11 (2/5) |
| Write at depth 1, 4 KiB; 64 KiB | 1.04; 1.01 (3/5) | 0.99; 0.99 |

The loss at depth 32 did not recur: against 9ca45ab, two guests with 8 vCPUs gave 1.06 and 1.08 in 15 rounds each.

## A huge-page fault takes 10 ms

We were looking for CPU time when a profile of the main workload showed 3.4% in the zeroing of huge pages. The samples
came in runs of 8 to 12 ms: 45 of them in 3 s, which is 2.4% of each node's time. These guests return free memory to
their host, and then fault it in again 4 KiB at a time. The caches of nodes and gateways grow for minutes, so
[the heap in huge pages](write-latency.md#kept) had moved that cost into the tail.

A thread now populates the 8 MiB after each huge page that the allocator starts to use (e91d085). With 4 MiB the
gateway still took most of its faults, because mimalloc gives its input buffers 4 MiB at a time. Free memory also stays for
60 s instead of 1 s, which cut a gateway's page faults in 17 s from 13,519 to 84.

Two nodes and a gateway then took 5 such faults in 9 s on their serving threads. **We expected a large gain in p99, and could show it on only
one guest of five.** `bench pressure` at a fixed rate for 8 s, in alternating order:

| Guest and rate | p99 without, ms | With | p99.9 without | With |
| --- | --- | --- | --- | --- |
| 32 vCPUs, 150 MB/s | 4.0, 3.3, 4.3 | 3.5, 4.0, 3.5 | 6.0, 5.1, 8.3 | 5.4, 6.3, 5.3 |
| 8 vCPUs, 75 MB/s | 5.6, 5.3, 4.8 | 4.5, 3.8, 3.2 | 19, 14, 11 | 9.5, 9.2, 8.0 |
| The same, on three guests whose p50 varied 1.6 to 2.5 times | 17, 15, 12 | 17, 18, 11 | 29, 32, 25 | 26, 28, 18 |
| | 9.5, 5.4, 5.7 | 9.1, 11, 8.9 | 19, 14, 13 | 19, 17, 15 |
| | 5.9, 4.1, 6.5 | 5.7, 3.8, 7.3 | 15, 11, 11 | 12, 16, 13 |

On the first guest a18ba64 had a p99 of 3.8, 3.5 and 3.7 ms, so no change in this entry was shown to raise the main figure. We did not
measure a fault's duration there. Reads at depth 32 into growing caches gained 1% on one guest and 27% on another (8 vCPUs, 15 rounds).

It costs memory: 71 instead of 51 MiB in a node of 2 GiB after load, and 198 instead of 128 in a gateway. Local nodes under
1 GiB have no huge pages and no such thread; 80 of them had 22.7 MiB each instead of 23.0. We did not measure the node with 60
million copies again.

## Busy polling

[An earlier attempt](cpu-and-wake-ups.md#rejected) polled for 100 µs, which is shorter than the waits. With 1.5 ms:

| | No polling | Nodes only | Gateway only | Both, with `sched_yield` (`--busy-poll 1500us`) |
| --- | --- | --- | --- | --- |
| 4 KiB write at depth 1, p50, ms | 0.74 | 0.55 | 0.63 | 0.49 |
| Its CPU time, ms | 0.84 | 3.1 | 1.2 | 3.0 |
| 64 KiB write at depth 1, p50, ms | 1.18 | 0.94 | 0.96 | 0.80 |
| 4 KiB read at depth 32, one volume, IOPS | 22,100 | 35,100 | 22,900 | 35,200 |
| Main workload at 6,500 requests/s, p50; p99, ms | 1.51; 4.9 | 1.34; 4.8 (with `sched_yield`) | | 1.16; 6.0 |

We meant to enable it on nodes by default, and built a version that polls only while messages are frequent, queues are
short and no other thread takes the core (`experiments/adaptive-polling.patch`). With six nodes on 8 vCPUs it **raised** the
latency at depth 1 by 26% and more than doubled the CPU time. It does not raise the main figure either, so it is an option, off by
default, and without the adaptation.

## Rejected

| Attempt | Result |
| --- | --- |
| Writing aligned heap buffers with `writev`, without the copy into the arena (`experiments/uncopied-writes.patch`) | 2 to 5% less CPU time, but 18% less throughput at 64 KiB and 1 MiB, and no gain at 4 KiB. mimalloc splits huge pages when it returns memory. With that disabled the rate recovered (8 vCPUs), and a node kept 97 to 160 MB instead of 50 |
| `MIMALLOC_ALLOW_THP=2`, which should return only whole huge pages | Still 10% less throughput. mimalloc falls back to 64 KiB pieces if a part of the page is in use again |
| Fat link-time optimization with one code generation unit | Between 7% less and 4% more CPU time under load, 10% less at depth 1, and the same rates (8 vCPUs). The build took 6.4 minutes instead of 2.8 |
| `SCHED_BATCH` | Within the noise (8 vCPUs) |
| Our own TLS record layer | Not built. It would save three copies within the processor's caches, by our estimate 5%, and we would own the nonces and key updates |

A node now copies a block four times in user space: twice in rustls, into its buffer, and into the arena.

## What limits the other targets

- **Zipf reads** reach about 85% of what fio gets from a null server. More than half of the servers' time is in the kernel.
- **4 KiB reads of one volume** are bound by its gateway thread, which spends 29% of its time waking the nodes and the client.
- **`qemu-img convert`** was not measured again. By estimate, each of its 2 MiB writes makes the one disk write 6 MiB of blocks and
  6 MiB of zeros for file growth, which explains most of its 8 ms.
