# Refusing promptly on a full cluster

A guest's disk driver gives up after 30 to 60 s, so a late `ENOSPC` is an outage. [The protocol](../docs/protocol.md#waiting-for-space) has the resulting rules.
All runs below shared 32 cores with other builds, at a load average of 60 to 200. They are single runs, and show orders of magnitude only.

## The trace

200 volumes at depth 32 filled 12 nodes of 128 MiB. Of the sampled refusals of writes older than 5 s, 149 expected reclamation, 62 work in flight and 7 nothing.
Half of the refusals for work in flight (552 of 1,143) were deferrals to older waiting writes, such as one with 84 slots left after all work in flight, 59 of them free, and 385 awaited.
Those older writes mostly waited for another node. In the others, the reservations were attempts of such writes, or incoming relocations.

## Options

| Option | Verdict |
| --- | --- |
| One timeout of a few seconds for everything | Overload on a cluster with space would give `ENOSPC` (reasoning) |
| One deadline from the request's arrival | Not enough. Once waiting writes hold the gateway's 128 MiB, a connection starts 512 KiB at a time, and the arrival of the rest is unknown. Time behind a rate limit would count too (reasoning) |
| Refuse at once whenever a node expects nothing | A write just after a trim or a deletion would fail (reasoning) |
| **The node ends the wait, by the age in `Stage` and the cluster's fill** | Chosen. Old gateways take that refusal as one without a prospect, and old nodes keep their longer waits |
| **After concurrent writes have timed out, later ones start with an expired wait** | Chosen. A single writer delays nobody, and keeps its timeout. The node still decides, so a write waits where space is ample |

## What the first version missed

With only those two rules, 400 guests with 8 MiB each in flight on 48 nodes still made a probe wait 37.6 s (debug build). A further trace showed long refusals for work in flight on nodes with 60 to 500 slots to spare.
These three changes were made together, after which the longest probe took 8.4 s (release build):

- A write that one member refuses had reserved its slots on the other two in each attempt. It now asks the exhausted member first.
- Slots that are reserved for incoming copies had counted as being freed.
- By reading, continuous overwrites beyond their share can keep every free slot, although 32 such writers did not in the simulator. They now yield to a new block that has waited 1 s longer.

Ending an attempt at a veto also during the persistence step was wrong: a majority that has persisted the blocks may proceed, and two simulator tests failed.

A refusal also woke the planner every 10 ms, and a plan compares each replica set with each node. It now does so once per fetch of the candidates. That was not measured by itself.

## Measurements

400 volumes wrote 256 KiB blocks at 100 MB/s in all and depth 32 to 32 nodes of 192 MiB, with reads and overwrites, and kept trying.

| Once full | Before | After |
| --- | --- | --- |
| A new block, median | 48 to 63 s | 0.04 s |
| The same guests' reads; overwrites, median | 44 to 57 s | 0.03 s; 0.06 s |
| Refused blocks per second on the nodes | 110,000 | 10,000 |
| Final fill of the quotas | 92.4% | 92.5% |
| One writer's first `ENOSPC` on 6; 16 nodes of 256 MiB, of the quotas | 92.8%; 92.6% | 92.6%; 92.6% |

While the cluster filled, the machine was overloaded, and writes took up to 16 s in the second run, most of it before any refusal.
