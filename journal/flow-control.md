# Flow control

## Problem

Nothing bounded the queues of b706ca5. One large writer raised the other volumes' p99 from 3 ms to 100 ms. With one slow and
one silent node a nearly idle volume waited up to 9 s. One call's timeout closed its connection and repeated every call on it.
[The backlog limit](lagging-member.md) and [write pacing](write-pacing.md) each treated one symptom, and are deleted.
[Standing queues](standing-queues.md) and [missed copies](missed-copies.md) continue this entry, and explain its misses.

## Who sets the window

| Design | Signal | Code |
| --- | --- | --- |
| Inferred | Each gateway thread limits each connection by its round-trip delay | `experiments/inferred-windows.patch` |
| Granted | The node appends one window per volume to each reply, from its own queueing delay | `experiments/granted-windows.patch` |
| **Both** | The node's grant, and an inferred window for the delay outside the node | `rpc/src/flow/` |

The grant is the same number for every volume. Unlike credits per connection it needs no account, no revocation and no message,
and a gateway that sends a node a few requests per second never waits for it.

Simulator at 143de42 (`tests/flow/comparison.rs`): six nodes with disks of 100 MiB/s, then also links of 50 MiB/s. Each cell is
6 gateways / 30 gateways. The variants were selected by an environment variable with the effect of the patches.

| | No windows | Inferred | Granted | **Both** |
| --- | --- | --- | --- | --- |
| Light p99 beside one large writer, ms (6 alone) | 35 / 42 | 22 / 22 | 14 / 14 | 14 / 15 |
| The large writer alone, MiB/s | 169 / 167 | 112 / 111 | 114 / 112 | 114 / 113 |
| Saturated disks: MiB/s | 178 / 174 | 180 / 197 | 190 / 192 | 189 / 192 |
| Fastest volume against slowest | 1.4 / 1.4 | 5.7 / 4.1 | 1.4 / 1.8 | 1.6 / 1.6 |
| Light p99, ms | 101 / 191 | 28 / 62 | 42 / 108 | 46 / 76 |
| Most in flight to one node, MiB | 91 / 133 | 5 / 13 | 9 / 26 | 9 / 23 |
| Saturated links: light p99, ms | 421 / 1,008 | 51 / 362 | 475 / 1,098 | 51 / 415 |

A gateway cannot see another's light volumes, and cannot tell a node's queue from its base delay, so inferred windows are unfair.
A node cannot see a link's queue, so grants alone do nothing there. Every design with windows costs a lone large writer a third
in this model, over its first two seconds; we did not find out why.

Real processes, an early version (one idle machine, six gateways of eight threads, each thread with its own windows; one or two
runs).

| | Large writer alone, MB/s | Beside light volumes on another gateway | Their p99, ms (2.2 to 6.4 alone) | 64 KiB saturation, MB/s |
| --- | --- | --- | --- | --- |
| No windows | 859 | 851 | 13.9 | 730, 767 |
| Inferred, target 8 ms | 819 | 859 | 12.7 | 619 |
| Inferred, target 2 ms | 369 | 576 | 4.1 | 584 |
| Granted | | | | 676 |
| Both, 8 ms, with the pacing fault below | 709, 832 | 151, 163 | 4.8, 3.8 | 719, 708 |

One target cannot serve both cases: 2 ms protects light volumes and halves a lone writer. Only the node knows whether a light
volume is present, so it keeps a second window for that case. "No windows" still has the limit of 8 MiB per volume, which by itself
lowers the light p99 from about 100 ms to 14.

Thirty real gateways, with [the later controller](standing-queues.md) on a busy machine. Each has one volume that writes 64 KiB at depth 32
or 64, and two also a light one. The runs lasted 4 s and alternated; the first was the first after the cluster's creation.

| | No windows | Inferred | Granted | **Both** |
| --- | --- | --- | --- | --- |
| MB/s | 354 | 278, 273 | 299, 342 | 198, 375 |
| Fastest volume against slowest | 3.0 | 2.3, 2.2 | 2.0, 1.6 | 1.6, 1.5 |
| p99 of the worse light volume, ms | 409 | 116, 89 | 72, 105 | 165, 57 |

As in the simulator, grants are fairer than inferred windows, and any window lowers the light p99. Throughput is within the noise. One machine has
no slow link, so this says nothing about the inferred window's own purpose.

## The target delay: 8, 20, then 50 ms

We began with a few milliseconds. On one machine 8 and 20 ms gave the same throughput (719 and 693 MB/s), and 3 ms gave 440. On
seven machines with steal time, 8 ms gave 346 to 406 MB/s against the release's 624. Two wrong guesses followed: that jitter collapsed
the path window (the minimum delay instead of the mean: 391 to 535 against 750), and that the window for light volumes
limited heavy ones (200 to 365 against 550 to 670). Both changes stayed. The cause was one node whose *scheduling* added 20 to 35 ms. Its window
shrank, its batches became smaller and slower, and all writers waited for it.

| Target of both windows, two clusters of seven | MB/s | p99, ms |
| --- | --- | --- |
| 20 ms | 451, 371 | 498, 565 |
| 100 ms | 545, 557 | 137, 101 |
| No windows | 589, 595 | 148, 127 |
| b706ca5 | 586, 616 | 129, 173 |

We chose 50 ms for the node before these four rows were measured. Among many heavy volumes a light one therefore waits tens of
milliseconds. A controller that compares throughput before and after a decrease could keep a lower target.

## Third copies

The decision is made after the quorum, so a member that is needed is never skipped. Delaying the acknowledgement slows the writer.

| Attempt | What failed | Now |
| --- | --- | --- |
| No early commit marks, since windows bound the backlog | 50 whole-block resends in a directed test | The mark is queued directly behind its accept |
| Required requests first within each volume | 850 volumes: a quorum waited 40 s behind other volumes' third copies | First across the connection, with one lag limit per connection |
| Equal shares only | One volume's queue grew at random; longest write on a slow disk 11 s | Waits beyond 500 ms are served oldest first: 5.5 s |
| A node is silent after four times its latency | A disk at a fiftieth of its speed looked silent, and its debt reached nine times the permits | The gateway asks whether the disk completes operations |
| A node is slow if its latency is high | Windows hold a slow node at the same delay as a busy one | The node also compares its throughput with its own peak |
| Slow at the first observation | A burst skipped 181 copies on a node of half speed | It must last 2 s |
| At least one request per connection | 30 gateways kept 8 MiB on one node | A window below half a request paces the connection |
| Pacing as soon as a request exceeds the window | Parts of 256 KiB waited 10 ms each; the large writer kept 20% | Only beyond twice the window |
| Any delay lowers the window | Repair or a pause shrank it to one request, and throughput to 1.3 MiB/s | Not while less than 1 MiB is running |

Permits bound the debt: a node grants as many skips as it repaired in the last 15 s. A flag in each reply would overshoot, because
hints arrive seconds after a skip. Skipping thus buys little at saturation; a node that stays slow slows its heavy writers.

## Result

b706ca5 against 143de42, alternating on an idle machine of 32 cores, with phases of 2 to 4 s. All runs are in
`benchmarks/results/overload.csv`, and none had an error. The commits also differ in the store, the write path and the transport.

| | b706ca5 | 143de42 | Target |
| --- | --- | --- | --- |
| Light p99 alone, ms | 5.8, 2.8, 3.7 | 2.6, 2.4, 3.0 | |
| Beside a large writer on another gateway | 114, 91, 118 | 4.6, 3.7, 4.4 | Met |
| On the same gateway | 96, 67, 96 | 6.1, 6.8, 6.3 | **Missed**: 5, or twice |
| The large writer alone, MB/s | 852, 982, 768 | 716, 785, 689 | **Lower** |
| Its share beside light volumes: same, other gateway | All | 59 to 61%, 51 to 55% | Met |
| Slow and silent node: longest light write, ms | 9,110; 5,308; 5,997 | 307, 185, 186 | Met |
| The heavy volumes meanwhile, MB/s | 306, 405, 336 | 85, 92, 84 | The price of bounded debt |
| Longest write, node paused, ms | 61, 38, 51 | 30, 41, 34 | Met |
| Node killed | 33, 35, 41 | 54, 34, 68 | **Missed** twice: 50 |
| Saturation with the workstation mix, MB/s | 483, 402, 408 | 534, 475, 508 | Met |
| With 64 KiB writes | 822, 807, 717 | 663, 645, 734 | **Lower** |
| Missed copies at saturation | 8, 13, 3 | 102, 26, 44 | **Missed**: 0 |
| Ten times the capacity: lowest share of the peak | 86, 87, 100% | 102, 105, 103% | Met |
| Gateway; node, GiB | 7.8 to 9.4; 1.6 to 1.7 | 4.0 to 4.2; 0.7 | **Missed**: the limits add up to about 2 |

- Reads of 1 MiB at depth 64 through 24 connections from nodes that run 5% of the time, and through 240 from healthy nodes, end without an error, with nodes of 117 and 222 MiB. Sixteen connections with
  1,024 discards of 32 MiB each take 18 s and 374 MiB.
- Ten minutes with a slow node, on a busy machine: no error, and the largest node fell from 195 to 113 MiB. The debt peaked at 5,900 blocks
  and stayed under 600 from the third minute; the run did not record the limit. **Throughput fell to under 10 MB/s for over a minute,
  and one write took 94 s.** Other tests loaded the same disk then, but the cause was not isolated. Two minutes on a quieter machine gave 132 MB/s and 15 s.
- The simulator's missed copies in a healthy cluster were no skips: repair had installed a later version before the queued one arrived.
  Those no longer count. The cause of the remaining ones on real processes was not found.
- We did not separate the windows' part in the lower 64 KiB throughput from that of the store's second sync. The early runs above put it at
  about 5%. The gateway's excess memory was not analyzed either. Queued third copies can keep whole NBD input buffers alive.
- With queues of over 10 s in the simulator, 3% of the blocks are sent again under a new ballot, probably because a node resolves a record
  that has been pending for 2 s.
