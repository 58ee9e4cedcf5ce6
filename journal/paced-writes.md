# Pacing large writes in the gateway

## Problem

In [the skeleton](../experiments/roofline), sending a large write 128 KiB at a time lowered the p99 of small writes from 6.7 to 3.8 ms at 297 MB/s.
We built the same for the product. Its first two series showed a loss or no gain. It was merged after [a trace](write-trace.md) had found what hid the gain.

## Design

| Requirement | Rule |
| --- | --- |
| Space before the first accept (R2) | The parts are the rounds of one write. All are reserved first, and the admitted ones wait in a pacer |
| Large writes keep a p99 of 30 ms | A part follows the certificate of the previous one, or a timer. All are sent within 20 ms |
| A small write must not wait that long for a block lock | A part that a request waits for is sent at once, and each part unlocks its blocks when it ends |
| A lone or sequential writer keeps its throughput | A volume is paced only while it has two small writes per large one, and a member reports small requests of another volume |
| No further messages at saturation | No pacing while the members' mean latency exceeds 10 ms |

[An earlier version](write-pacing.md) lacked the last three rules.

## Results

The method is that of [the third vote](third-vote.md): variants alternate within one cluster on an idle guest, and each cell has two clusters. Latencies are in ms.

The first series ran before two changes of the store. One of them stopped logging a copy of a part's only whole block, which had penalized the parts of 64 KiB.

| Parts | Next part follows | 180 MB/s: p50 | p99 | p99 of large writes | 300 MB/s: p50 | p99 | p99 of large writes |
| --- | --- | --- | --- | --- | --- | --- | --- |
| **None** | | 1.53, 1.71 | 5.1, 5.5 | 14, 11 | 4.05, 2.88 | 12.9, 11.4 | 26, 22 |
| 128 KiB | The certificate | 1.61, 1.87 | 9.0, 6.0 | 29, 25 | 5.35, 2.88 | 21.5, 13.5 | 46, 36 |
| 64 KiB, at most 8 | The certificate | 1.61, 2.06 | 5.5, 8.9 | 23, 26 | 5.63, 3.36 | 25.5, 13.1 | 54, 41 |
| The same | The second vote | 1.80, 1.99 | 5.4, 6.4 | 23, 25 | 5.76, 3.32 | 63.7, 14.3 | 91, 41 |
| 64 KiB, at most 16 | The certificate | 1.87, 2.07 | 6.0, 7.0 | 29, 31 | 6.82, 3.52 | 34.3, 15.4 | 69, 41 |
| The same | Only the timer | 1.92, 2.17 | 6.9, 6.7 | 28, 29 | 6.20, 3.95 | 29.3, 19.9 | 53, 45 |

The median rises with the number of parts. Our explanation, which we did not verify: each part with whole blocks takes two syncs on each member, and the product
saturated at 330 to 445 MB/s, where the skeleton reaches 635. At 300 MB/s its tail is then a standing queue, to which parts only add, and not single bursts.

The second series ran on b07b99ed, with those changes, at 240 MB/s:

| Parts | Next part follows | p50 | p90 | p99 | Median of the periods' p99 | p99 of large writes |
| --- | --- | --- | --- | --- | --- | --- |
| **None** | | 1.44, 1.51 | 2.7, 2.9 | 5.0, 8.1 | 4.7, 5.4 | 11, 14 |
| 128 KiB | The certificate | 1.49, 1.51 | 2.5, 2.6 | 5.5, 8.4 | 4.4, 7.0 | 23, 28 |
| 256 KiB, at most 4 | The certificate | 1.42, 1.44 | 2.5, 2.3 | 7.9, 4.3 | 7.2, 3.4 | 18, 17 |
| The same | The second vote | 1.43, 1.47 | 2.5, 2.5 | 7.8, 5.2 | 5.6, 4.5 | 16, 16 |

Parts no longer raise the median, and every paced p90 is lower, by 7 to 21%. But the p99 follows something else: wherever it exceeds 7 ms, 75 to 80% of the slowest writes
had waited over 6 ms for their third vote. So one member paused, with or without pacing.

## The pauses

[The trace](write-trace.md#the-node-that-pauses) found their cause. Without them, parts of 128 KiB lower the p99 at 225 MB/s from 5.7 to 4.5 ms, and raise that of large writes from 13 to 25.

Two rules were added for a missing member. The next part leaves while the previous one's positions are stored, so it does not wait for two further syncs.
And once a part is certified without a member's reply, the remaining parts leave together, because that part's blocks stay locked until the whole write ends.

## The write's CPU time

We also meant to rewrite the write as one state machine without I/O. In one profile of the gateways on tmpfs at 118 MB/s, the functions of `client/src/write` had 4.1% of the samples,
those of `quorum` 2.3% and the allocator 3%; the kernel had 50%. That is under 5% of the cluster's CPU time, so we did not build it.
