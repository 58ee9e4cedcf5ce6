# The wait for the third vote

## Problem

With [certificates](certificates.md), the p99 of `bench pressure --quota 1GiB` at 180 MB/s rose from 4.4 to 7.7 ms. We traced each write in the gateway: its latency,
and whether it had waited for a block lock, was staged, took two phases, or started to store its voters' positions.

## Method

Release builds on an idle guest with 32 cores and one disk. A temporary switch changed the variant every 330 ms within one cluster, so each had a fifth to a seventh of 15 to 19 s.
Latencies are in ms, for writes of at most 64 KiB, from the start of the request in the gateway. Each cell has two clusters.

## The delay

| Shortest `THIRD_VOTE_DELAY` | MB/s | p50 | p99 | Writes that stored positions | Their share of the slowest 1% |
| --- | --- | --- | --- | --- | --- |
| 2 ms | 180 | 1.55, 1.74 | 5.7, 5.7 | 1.3%, 1.1% | 65%, 41% |
| 10 ms | 180 | 1.53, 1.71 | 5.1, 5.5 | Under 0.05% | 0% |
| 2 ms | 300 | 4.64, 3.13 | 20.4, 25.3 | 7.2%, 4.3% | 38%, 35% |
| 10 ms | 300 | 4.05, 2.88 | 12.9, 11.4 | 0.2%, 0.1% | 20%, 6% |

A third vote is late when the disk has a queue. The positions then add up to eight syncs to that queue, and rarely finish first.
But a write waits that much longer for a member that has just been paused. With 10 ms, two simulator tests exceeded their limits for that case: 21 ms against 20, and 66 against 50.
**The delay is therefore 6 ms.**

A later series on b07b99ed, with cheaper nodes and at 240 MB/s, did not separate the three values. The p99 was 6.0 and 5.1 with 2 ms, 5.0 and 8.1 with 6 ms, and 6.8 and 5.2 with 10 ms.
The gain is thus shown only near saturation, and only for 10 ms.

A third member that has only persisted a block (R15) now gets the second phase, which is one sync, instead of being replaced by the positions. That was not measured by itself.

## One node down

Half of the writes then store positions. One cluster at 150 MB/s, on a busy host:

| Batches in flight per node | Witnesses | p50 | p99 |
| --- | --- | --- | --- |
| 1 | In the order of the list | 1.97 | 6.4 |
| 2 | The same | 2.06 | 7.2 |
| **2** | **First those that get a message anyway** | 1.96 | 6.5 |
| 4 | The same | 2.02 | 6.8 |

**Neither change shows a gain.** They were merged before this run, on the argument that a position should not wait for an earlier batch's sync. With four batches, the simulator's longest write beside a paused member rose to 80 ms.

The two syncs remain in series, and the healthy figure of 965defd is missed. Sending a position before its vote is durable would overlap them. We rejected that by argument: a power loss would then look like a rollback, and end the node's incarnation.

In one run of `bench overload node-failure` on tmpfs and a busy machine, the longest write took 24 ms while healthy, 27 with a node killed and 57 with one paused. The target is 25.

## The other suspects

| Suspect | Share of writes at 180 MB/s | At 300 MB/s |
| --- | --- | --- |
| Waits for a block lock | 1.1 to 1.4%; 13 to 19% of the slowest 1% | 4.0 to 4.5%; 45 to 50% of the slowest 1% |
| Two phases (R15) | Under 0.05% | 0.1% |
| Staging | At most 0.1% | Under 0.05% |

Sending a write to a locked block at once [had gained nothing](gateway-path.md), and was not tried again.
