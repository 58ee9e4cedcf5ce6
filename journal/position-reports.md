# Which holders receive a node's position

## Problem

A request should cost the same in a cluster of any size. On 150 nodes with four requests per second and node, it took 5.9 ms of the nodes' CPU time,
and each node was scheduled 193 times per second for its nine accepts.

A node that had voted in the last second reported its position to all its holders (R9): about 35 partners and three witnesses. Each report is a round trip and a log sync
on both nodes. With six nodes that is five reports beside thousands of accepts, so no benchmark on one small cluster showed it.

## Rule

Witnesses receive the position of every vote, and a partner only that of a vote which concerns it.

| Vote | Partners |
| --- | --- |
| Prepare, accept, stage or floor | The participants of its group |
| Pending limit or row grant | The grantor |
| Fence, or outcome of a change | All |
| A listing or stored position, which changes nothing | None |

A restored node votes in a group only if both other members have compared its log, or its start is confirmed. The other members hold the position of each vote in that group.
A confirmation needs all partners, which include them, or two witnesses. So no other partner's copy of the position was ever necessary. It only ended the incarnation sooner.

## Options

150 nodes of 64 MiB on tmpfs, five gateways, 450 volumes of 1 MiB, and the main workload at 600 requests per second. Each row is one run on a machine that was also compiling,
measured for 5 s from 18 s after the start of `bench load`. Connections were still being opened in the second and third rows.

| Option | Nodes' CPU time per request, ms | Times that a node is scheduled, per second | Decision |
| --- | --- | --- | --- |
| All holders (e0ee2ec4) | 5.88 | 193 | |
| **The holders that the vote concerns** | 2.71 | 67 | Kept |
| Also, the reply to a partner's report replaces the node's own report to it | 2.53 | 63 | Rejected: `experiments/receipt-as-report.patch` |

The last two rows are 1d0ffe17 with the change. Gateways took 0.75, 0.69 and 0.68 ms per request. The write p99 was 4.9, 3.7 and 5.0 ms, so this cluster was not overloaded.

**Wrong guess.** Both members of a pair vote together, so we expected the third row to save a quarter. It saved 7%, which one run cannot tell from noise.
It also relies on the partner to repeat a report whose reply was lost, which a join's single call does not do.

These were rejected by argument:

| Option | Why not |
| --- | --- |
| Report only to the next member of the group | Each third member then holds the position of one of two restored members. That fails if this one stopped before its report and the other did not |
| Partners receive reports less often, or only while the witnesses are silent | Two members that are restored while their witnesses are down could lose more than their last second |
| Commit marks carry the positions | It needs no message, but a new method, and a voter cannot know that the gateway has reached the others |

## Forwarded positions

Nine votes per second touch about 14 partners, so a lightly loaded node still sent more reports than it received accepts. [The studio run](studio-time.md) counted 1.25 reports per request at 0.5 GB/s.

We had rejected commit marks as their carrier, because a voter cannot know that the gateway has reached the others. It need not know: **the member that lacks a position knows that itself.** A writer with three replies sends each member
the other two positions, and names the accept that they cover. A member that has not received them after 500 ms reports to both as before, and their receipts carry their positions. So each member gets both within the second, whichever members the writer reaches.

| Detail | Reason |
| --- | --- |
| A notification of its own, in the marks' packet | A node of an earlier build ignores it, and loses no mark |
| Nothing is forwarded later than 450 ms after the round's start | A member could have asked before the last vote, and the last voter would then not report |
| Positions stay in memory until the next report period | The journal's writer syncs every change, which would be one sync for each batch of marks |
| Only from 16 nodes on | Five partners cost five reports per second, and a further frame for each batch of marks would cost more. That threshold is reasoned, not measured. The simulator uses 4 |

| Option | Outcome |
| --- | --- |
| No reports to partners for accepts, since a rebooted node now adopts its partners' records | Rejected by argument: an adoption can miss a record without a commit mark, and that exception would outlast the last second while the witnesses are down |
| **Forwarding** | On 60 machines at 0.5 GB/s: 1.23 to 0.36 reports, 23.8 to 21.6 packets and 6.59 to 6.26 ms of CPU time per request. At the peak: 0.41 to 0.24 reports, and no change of the CPU time. No change of the latency beyond the noise |

The measured build sent its marks after 500 ms, at the same time as the members' deadline, so some arrived just after it. The simulator showed that too, and the marks now wait for at most 450 ms.

## What remains

Three reports per second go to the witnesses. With four requests per second and node, that is 0.75 per request, and each is a sync on both nodes. The sender's sync only stores the witness's own position, and could be omitted.
