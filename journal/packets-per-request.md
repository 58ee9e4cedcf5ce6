# Packets, syncs and wake-ups of a request in a large cluster

## Problem

With 600 nodes, a gateway sends each node about one request per second, so nothing batches by itself. A request took 14 to 19 packets and 2.4 to 3.8 log syncs,
[against 12 to 15 and 1.8 to 2.4](studio-time.md) for 965defd.

## Method

100 nodes of 128 MiB on tmpfs were 75% full. 32 gateway threads served 320 volumes with the main workload, in a network namespace of their own. A connection then has the rate that it has on 32 machines,
where 3 and 14 requests per second and node are 55 and 250 MB/s. Packets are the sockets' counters from `ss`, and calls are from `experiments/call-counts.patch`. Each cell is one window of 14 s.
**The machine was compiling, with a load of 85 to 115,** so only counts are given, and higher rates were overloaded.

| Per request, at 3; 14 requests per second and node | 965defd | a40134b7 |
| --- | --- | --- |
| Packets with data to nodes | 5.9; 5.4 | 6.5; 5.7 |
| Their replies | 3.2; 3.4 | 3.7; 3.9 |
| ACKs and keepalives of gateways | 3.9; 3.2 | 4.3; 3.5 |
| ACKs and keepalives to gateways | 4.9; 2.5 | 5.3; 2.7 |
| Between nodes, with data; without | 1.1, 3.8; 0.3, 0.8 | 3.9, 5.1; 1.3, 1.1 |
| To and from controllers | 1.9; 0.4 | 2.2; 0.5 |
| **All packets** | 24.7; 16.0 | 30.9; 18.6 |
| Of those, keepalive probes and their answers | 4.9; 0.8 | 5.0; 0.6 |
| **Log syncs** | 2.8; 2.6 | 5.8; 3.8 |
| Syncs of the `witness` file | 0 | 0.2 to 0.3; 0.05 to 0.1 |
| Wake-ups of the nodes' main threads | 9.5; 6.6 | 15.4; 7.2 |
| `Accept`; of those only persisted (R15) | | 2.6, 0.1; 2.9, 0.3 |
| `Read`, `Stage` | | 0.5, 0.4; 0.5, 0.4 |
| `Commit`, and as many `ForwardPositions` | | 2.4; 2.4 |
| `ReportPosition`; of those to witnesses, by their period | | 1.5, 1.0; 0.5, 0.2 |
| `UpdateCredits` and `PollCreditRecall` | | 0.2; 0.1 |

A small write to a known block has one round trip. It has a second if it exceeds a [pending limit](pending-limits.md), or if its third vote is late.

## Changes

| Change | Reason | Its gain |
| --- | --- | --- |
| Forwarded positions cover the write's `Stage` | After any change of its journal, a node reported each stage to both other members | With the next row, on 32 machines at 250 MB/s: 1.08 to 0.29 reports per write |
| The position in a receipt waits for the sync of the forwarded ones | Each background report cost its sender a sync, for a position that the holder reports itself when it matters | 5.7 to 4.9 log syncs per request at 3 requests per second; no gain beyond the noise at 14 |
| Marks are sent after the write's last reply if the mean interval of that connection's requests exceeds twice their deadline | They then carry the ACK of the reply. A member takes 4 packets, against 3 if a request follows in time and otherwise 5 | 4.3 to 3.0 packets without data from gateways, and 6.3 to 6.9 with data. On 32 machines, 26,423 against 26,155 writes per second, which is within the noise |
| The receiver of a lone notification sends its ACK at once, and restores the kernel's delay of ACKs | When that delay expires, Linux acknowledges the next request in a packet of its own | 5.1 to 3.9 packets without data to gateways at 3 requests per second, and 2.6 to 2.0 at 14. No measurable change of the peak on 32 machines |
| A rarely used connection stops its timer after the last reply | Each connection woke its thread 5 s after a call. Under `strace`, timers ended 30% of a gateway's waits | Not measured |

The local figures of the three middle rows are from one pair of runs that switched all three, and are attributed by their counters. With an MTU below a request's size the kernel acknowledges it anyway, so the fourth row then helps only reads.
The first four changes and the rejected rule below together took 28.9 packets and 4.2 log syncs per request at 3 requests per second, against 33.9 and 5.9, in one pair of debug builds.

## Rejected

**Wrong guess: early marks would keep writes within the pending limits.** A version counts toward them until its mark arrives, and a small node with 35 partners has low limits. `experiments/urgent-marks.patch`
delays no mark for 10 s after an accept was only persisted. On 32 machines that was always the case. The peak was 22,422 writes per second, against 23,061 without both changes of the marks. Higher limits helped instead.

These were not built:

| Option | Why not |
| --- | --- |
| Marks and positions wait 850 ms instead of 450 | By calculation it saves about one packet per request. The member would have to sync the positions within the remaining 150 ms, and versions would count longer toward the limits |
| A witness waits for another request's sync | The position would be durable later than a second after the vote |
| Reports to two of the three witnesses | A restore together with one witness would be detected less often |
| Longer keepalive times between nodes | It saves about 2 packets per request at 3 requests per second, and 0.4 at 14, but no wake-up of a process. A dead connection would be noticed later |
| `SO_RCVLOWAT`, so that a mark wakes no node | Every request would need padding, and the node would have to poll the sockets with unread marks |

## What stands in the way

R9 gives each member the other two positions within a second. Below one request per second and connection, that takes a packet and a wake-up for most accepts.
Each node that votes also sends three reports per second, syncs three that it receives, and syncs its forwarded positions and its `witness` file once each.
