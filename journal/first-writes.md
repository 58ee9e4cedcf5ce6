# The first write to a slot

Problem: with the method's nodes of 2 GiB, the main workload had a p99 of about a second at 180 MB/s. We had [inferred](node-size-and-host-cache.md#the-hosts-rule) that the host
counts dirty data in units of the first write. Decision: a request covers at most two unwritten slots (04d57ee2). **That ends the collapse, and costs an import a quarter of its rate.
Two searches on different hosts gave 156 and 276 MB/s.**

Figures are from idle guests with 32 vCPUs. Hosts differ, so compare only within a table. The variants are in `experiments/store-switches.patch`, against 621b24ac. Latencies are in ms.

## The cause, without qblock

`experiments/host-cache/probe.c` fills 12 GiB in requests of one size, and then makes synced writes at uniform offsets. Each cell is the range of the p99 of periods of 2 s.
The files were written in the order 64, 1,024, 16, 256, once each.

| First write | Fill, s | 16 KiB at 50 MB/s | At 150 MB/s | 32 KiB at 400 MB/s | 64 KiB at 800 MB/s |
| --- | --- | --- | --- | --- | --- |
| 1 MiB | 9.4 | 7.8 to 10.5 | 9.4 to 12 | 6.3 to 9.9 | 7.8 to 8.8 |
| 256 KiB | 10.3 | 4.3 to 4.5 | 5.0 to 5.7 | 0.6 to 9.5 | 0.8 to 6.7 |
| 64 KiB | 14.9 | 0.4 to 0.6 | 0.6 to 0.7 | 0.8 to 1.6 | 0.9 to 10 |
| 16 KiB | 23.8 | 0.5 to 1.0 | 0.6 | 0.7 to 2.1 | 1.0 to 9.5 |

So the size of the first write alone decides whether the same later writes are throttled. That they dirty whole folios of the host's page cache remains an inference.

## In the product

`qblock bench pressure` with its default nodes. Each row is one cluster, and each cell the range of the p99 of phases of 3.5 or 4 s. The groups are two hosts.

| First writes | 180 MB/s | 240 MB/s | 300 MB/s | Saturation, MB/s |
| --- | --- | --- | --- | --- |
| Zeros over all new slots, in requests of 64 KiB | 4.5 to 7.9 | 7.8 to 9.8 | 12 to 358 | 503 |
| The same with 16 KiB, as in the former patch | 16 to 56 | 18 to 533 | 18 to 25 | 269 |
| Unchanged; only three phases | 3.7 to 23 | | | 463 |
| Second host: the blocks themselves, in requests of 64 KiB | 4.7 to 12 | 13 to 27, and once 344 | 19, 303 | 475 |
| Unchanged | 45 to 268 | 41 to 1,704 | Over 2,000 | 461 |

Writing the blocks themselves in short requests needs no zeros, so we kept that form. The kernel merges adjacent requests, so a batch writes every other run first, and then the rest.

On a third host, one search each (steps of 2 s, confirmation of 10 s), and three imports of 1 GiB into new nodes of 1 GiB:

| Variant | Main figure, MB/s | Its p99 | Saturation, MB/s | Import, MB/s | Its disk bytes per byte |
| --- | --- | --- | --- | --- | --- |
| 965defd | | | | 571, 630, 588 | 4.2 |
| No zeros ahead of a fast writer | | | | 674, 720, 617 | 3.1 |
| And requests of 64 KiB | 137 | 4.2 | 470 | 410, 429, 421 | 3.0 |
| **And requests of 128 KiB** | 156 | 4.2 | 223 | 493, 496, 499 | 3.0 |

We chose 128 KiB for the import, and because the two blocks of a paced part then need no second pass. The searches do not separate the two sizes.
The host throttled the closed loop with 128 KiB and not with 64, so the margin is smaller.

- **The gain is specific to hosts that keep flushed data dirty.** On any other disk the split gains nothing. It costs eight requests per MiB and one more pass through the device, once for each slot.
- Wrong guess: smaller units must be better. With 16 KiB the p99 never fell below 16.
- Wrong guess: fe1eafe8 had ended the zeros of an import. They were still 1.1 of its 4.2 bytes per byte, because each growth step wrote zeros until the writer had advanced. The rate since the previous step now decides.

## The merged change

A fourth host, with a profiling build of this change and those for [depth 1](depth-one.md). One search with steps of 2 s and a confirmation of 30 s gave **276 MB/s** at a p99 of 4.9, with nodes of 2 GiB.
The disk wrote 3.86 bytes per byte in 7.2 requests per write, and the workload saturated at 543 MB/s. No control ran on that host.

| Import, MB/s | 965defd | 8950e675 | Merged |
| --- | --- | --- | --- |
| Three alternating runs | 610, 591, 606 | 520, 575, 546 | 506, 517, 549 |

## What stands in the way

Six such nodes exceed the host's limit of dirty data, so the host writes back during the measurement. On the second host the p99 was 13 to 18 ms at 240 MB/s, and on the fourth 4.4 at 251.
A guest can neither see nor prevent that, so the figure with 2 GiB varies more than that with 1 GiB. A ratio to 965defd at 2 GiB mostly measures that version's collapse.
