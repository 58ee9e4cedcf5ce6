# The wait for the third vote

## Problem

With [certificates](certificates.md), the p99 of `bench pressure --quota 1GiB` at 180 MB/s rose from 4.4 to 7.7 ms. We traced each write in the gateway: its latency,
and whether it had waited for a block lock, was staged, took two phases, or started to store its voters' positions.

## Method

Release builds on an idle guest with 32 cores and one disk. A temporary switch changed the variant every 330 ms within one cluster, so each had a seventh of 19 s.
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

## The other suspects

| Suspect | Share of writes at 180 MB/s | At 300 MB/s |
| --- | --- | --- |
| Waits for a block lock | 1.1 to 1.4%; 13 to 19% of the slowest 1% | 4.0 to 4.5%; 45 to 50% of the slowest 1% |
| Two phases (R15) | Under 0.05% | 0.1% |
| Staging | At most 0.1% | Under 0.05% |

Sending a write to a locked block at once [had gained nothing](gateway-path.md), and was not tried again.
