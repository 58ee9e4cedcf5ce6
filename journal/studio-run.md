# The studio run: what lies between the network's floor and qblock

The release met the scale targets one at a time, but not together: 600 nodes and 3,000 volumes on 60 machines of
4 cores sustained 1.7 GB/s, not 2. Throughput per node fell to 0.7x from 6 to 60 machines, and nobody knew why.
`docs/scale.md` has the final figures, and `scale.md` the earlier runs. Costs are microseconds of CPU time on all
machines together, per read or write of the workstation mix. At 2 GB/s the machines have 3,565 per request.

## One driver for two versions

Each commit used to run its own benchmark, through its own wire version. A change to the search or the generator would
then count as a change of the product.

| Option | Outcome |
| --- | --- |
| Copy the new scenarios into the old commit | Rejected by reasoning: the baseline would no longer be the released binary |
| Reach the cluster only through its command line and NBD (chosen) | `--executable`. The status is up to a heartbeat old, so the driver waits 2 s after a phase, and never between the steps of a search |
| Read the missed third copies from the metrics | Failed: the release does not export that counter |
| Read them from the line that a gateway logs at exit (chosen) | Exact, but only for the whole run. Each phase also reports the blocks that the nodes repaired |
| Keep the instances' barrier in the volume catalog | Rejected by reasoning: through the command line, 60 instances would list 3,000 volumes many times a second |
| A TCP connection to one instance (chosen) | It also merges the reports, which replaced a script |

## The echo service

It sends the same sizes at the same times over as many connections, to three servers for a write and two for a read.
It has no TLS, disk or NBD hop. Two mistakes came first:

- On cold connections its p99 at 8 MB/s per machine was 42 ms, against qblock's 15, whose connections had carried the
  fill. That would have met "within 2x of the echo" for nothing. After 4 s at full speed it was 13 ms.
- The kernel's TCP counters gave 100 segments per request, for echo and qblock alike. They counted the tunnel's own
  connections. The benchmark now counts the packets of the interface that has the machine's cluster address.

## Why throughput per node falls

The release on the same 18 machines, as three clusters of 6 and as one of 18, with ten nodes on each:

| At the peak | Echo, 6 | Echo, 18 | qblock, 6 | qblock, 18 |
| --- | --- | --- | --- | --- |
| MB/s of all 18 machines | 1,350 | 1,111, 1,121 | 825 | 723, 688 |
| Packets per request | 6.1 | 8.0 | 6.4 | 10.3 |
| Bytes per request that leave the machine | 84,000 | 95,000 | 82,000 | 99,000 |
| CPU time per request | 776 to 864 | 1,018, 1,081 | 1,705 to 2,076 | 2,207, 2,321 |

**The echo service falls as far as qblock does**, to 0.83x against 0.85x. Two things change with size, and neither is control traffic:

1. On six machines a sixth of all messages never leave the machine, and so skip the tunnel.
2. With 60 connections at depth 64, messages and acknowledgements share packets. With 180 or 600, each has its own.

We had suspected heartbeats, the distribution of the map and connection setup. Wrong: on 60 machines the controllers
took 1 to 5 us per request, and the idle nodes 13 to 44 during the echo phases. Credits are a small part: large writes
exceed them and take a second round trip, without payload.

## Packets

A request is 2.9 messages to nodes and as many replies, by the nodes' counters. With acknowledgements and the
splitting of large messages, the echo service needs 10.5 to 12.6 packets on 60 machines. `672e5fb` needed 14.0 to 17.1.
A gateway sends each of 600 nodes only 1 to 5 requests per second, so a commit mark that waits 20 ms almost never
finds one to travel with. It takes its own packet, acknowledgement and wake-up.

| Change, on 18 machines | Packets at 17 MB/s per machine | CPU time there; at the peak | Peak, MB/s |
| --- | --- | --- | --- |
| `f9ac283` | 13.9 | 4,281; 2,493 | 644 |
| Marks are sent every 400 ms instead of 20 | 12.8 | 4,193; 2,375 | 665 |
| `0ee4efe` with BBR, the machines' default | 13.6 | 4,288; 2,346 | 684 |
| The same with CUBIC | 13.6 | 4,220; 2,215 | 720 |

One run each. A packet costs about 100 us here. The congestion control changed nothing beyond the noise, so qblock
keeps the system's. The marks of small writes now wait for a request (`request-path.md`).

## The profile

One of 60 machines at 2 GB/s with `672e5fb`: nodes and the load generator 36%, the tunnel 18%, kernel workers of the
loop device 17%, the gateway 11%, the prefault thread 5%, idle 9%. Page zeroing for the growing heaps was 7%, and no
function of qblock reached 2%. The cost follows wake-ups with cold caches: a node took 1,871 us per request at 0.5 GB/s
and 881 at 2 GB/s. A node receives so few writes that nearly each has its own sync (137,000 for 144,000).

## What only these runs found

With the first flow control (`27ce5f9`), 18 machines and 850 volumes, one machine's disk was limited to 20 MiB/s and
another machine was cut off. Writes then waited 38 and 42 s, until the limit was lifted. Twenty seconds after the
clients had stopped, each slow node still wrote 35 third copies per second. The lag limit applied to each volume, and
required requests overtook third copies only within a volume. A gateway's 50 volumes took turns at two writes per second.
The local scenario has 40 volumes over six gateways. With required requests first across volumes and a limit for each
connection, the longest write on 7 machines fell from 23 s to 11 and 12 s.

## Flow control on uneven machines

A healthy cluster of seven machines lost a third to a half of its peak with the first flow control. In each of two
clusters one machine had 12 to 28% steal time. Its node reported 20 to 35 ms of queueing delay while a fifth of its CPU time
was idle, so its windows and then its batches shrank, and all writers waited for it. Our first guesses, the path's window
and the window that protects light volumes, each led to a change that did not end it.

| 64 KiB at depth 64, two clusters, `e4a488e` | MB/s | p99, ms |
| --- | --- | --- |
| Target delay of node and path 20 ms | 451, 371 | 498, 565 |
| Both 100 ms | 545, 557 | 137, 101 |
| Windows of at least 8 MiB | 589, 595 | 148, 127 |
| The release | 586, 616 | 129, 173 |

`6a8745d` has 50 ms for the node and 20 for the path. It reached 461 MB/s at a p99 of 506 ms, against the release's 562 and
185 on the same machines. So the regression remains, and the two targets were never varied separately. With ten nodes
per machine and the workstation mix, it does not appear.

## The targets at `6a8745d`

The raw results of this section are in `benchmarks/results/scale/` at `47b0809`.

`6a8745d` against the release, alternating on two sets of 60 machines. Two machines have no load generator, so that
they can be lost. Each run loses one at 2 GB/s, repairs it, and loses the other at saturation.

| Target | Release | `6a8745d` | |
| --- | --- | --- | --- |
| 2 GB/s for 60 s with a lost machine, p99 100 ms | 1,964, 1,966, 1,948 MB/s; 864, 1,122, 1,196 ms | 1,912, 1,970, 1,953; 885, 1,122, 709 | **Missed** |
| 1 GB/s: within 2x of the echo's 33 ms | 47, 65, 71 | 47, 34, 38 | Met |
| 0.5 GB/s: within 2x of 19 ms | 28, 39, 35 | 17, 14, 16 | Met |
| Per node from 6 to 60 machines: 0.9x | 0.72x | 0.74x; the echo 0.74x | **Missed** |
| A machine lost at saturation: 500 ms | 12.1, 1.1, 5.1 s | 7.6, 1.2, 6.7 s | **Missed** |
| With a slow disk, on 7 machines: 2 s | 13.4, 17.4, 17.6, 18.2, 17.3, 16.7 s | 6.9, 11.1, 5.3, 9.2, 6.8, 9.3 s | **Missed** |
| p99 during a rack's repair: 1.5x | Worst second 4.9x, 4.0x, 4.3x | 3.6x, 4.5x, 4.1x | **Missed** |
| A 4 TB node in 20 minutes: 3.1 GB/s | 1.2 GB/s | 0.46 GB/s for the first 90% | **Missed** |

- **CPU time per request fell only 5%**, from 2,921 to 2,789 us at the peak, although the request path and the store were
  rebuilt. We had expected 13% from the commit marks alone. They save 0.7 packets at the peak and 1.8 at 0.5 GB/s. Nodes and
  gateways are two fifths of the time, and the echo service needs 1,470 us in all. Its own p99 at 2 GB/s is 64 to 93 ms.
- **The longest write after a loss is not isolated.** Two runs of earlier commits had 0.6 s (`672e5fb`) and 1.9 s (`a8189fe`).
  Saturation alone gives 0.6 to 1.0 s with the workstation mix, so 500 ms was out of reach at this depth. In the run with 7.6 s the worst
  machine's p99 was 848 ms, so few writes waited. No replica set changed, and nodes permitted 543 skips. A slow machine that shares
  groups with the lost one is the likely cause, as in the release.
- **Repair trades time for latency.** At `a8189fe` the rack took 21 s, and the worst second had 1.7 times the earlier p99. With the work
  spread over idle receivers it takes 9 s at 4 times.
- **The repair of one node became slower**, in one run each: 4.2 GB in the first 6 s, and then a tail at about 35 MB/s. 98 of
  3,276 groups were open after 30 s. The release had 204 groups to replace, since the default count has grown, and finished in 5.7 s.
  The two causes were not separated.
- One echo phase at 2 GB/s stalled for 5 s and carried 1,459 MB/s. Its cause is unknown.

## Where the slowest writes wait

A build that recorded the steps of each write ran on seven machines, with 64 KiB writes at depth 64 from six gateways. Every slow write had its quorum within
50 ms or so. It then waited for its third member's lag, 85% of its time, and held its block's lock meanwhile. The longest were two such waits in a row: 435 ms for the
lock and 427 for the lag. Our guess that the lost machine caused them was wrong. With a slow disk the longest write came before the loss.

| Healthy, single runs of `47b0809` on one set of machines | MB/s | p99; longest write, ms |
| --- | --- | --- |
| The release, which left 1,043 blocks to repair | 703 | 154; 379 |
| Unchanged | 659 | 179; 889 |
| The node's target delay at 500 ms | 588 | 287; 819 |
| The path's target delay at 500 ms | 610 | 109; 253 |
| A path window of at least 1 MiB | 629 | 93; 469 |
| Reno instead of BBR | 485 | 506; 991 |

The onset of the slow disk was a pause of 0.9 s, which counted as a stall. Each gateway kept over 50 MB of third copies for it, which never expired, and waiting writes
had to drain them at 2.7 MB/s. The changes are in [flow-control.md](flow-control.md):

| With a disk of 20 MiB/s and a lost machine | Longest write, s |
| --- | --- |
| `47b0809` | 9.8 |
| Lag limited by the connection's rate, and what a stall leaves expires | 4.8 |
| And block locks end at the quorum, eight runs | 3.4 to 4.3, and 7.7 once, through [a join](repair-pacing.md#a-join-that-outran-its-disk) |

## What is specific to many machines

Counters for each message type and a profile, on seven machines with ten nodes each:

| Suspect | Finding |
| --- | --- |
| Commit marks sent alone | A member with a latency above 5 ms counted as lagging, and got its marks at once. Here nearly every member is that slow: 0.4 such messages per request at a quarter of the peak, and 0.6 at the peak. They now wait for a request |
| Marks that relay witnesses | 0.2 per request at the peak, and none at low load. Kept, because they narrow the rollback limit |
| Second round trips | At the studio's density nearly all whole blocks are staged, because a connection sees too few to hold credits. They belong to the 5% of writes above 64 KiB, and cost about 0.4 packets per request. Standing credits for 58 gateways would take a tenth of a small node. Not changed |
| Page zeroing and the prefault thread | 3% of a machine in the first seconds of load, and not in a later profile. Without huge pages the peak was 263 MB/s against 249 and the CPU time at 200 MB/s 2,967 against 2,876, both within the noise. Not changed |
| Idle work | A heartbeat and about one digest comparison per node and second, against 60 writes at a quarter of the peak |
| The load generator | 54 to 69 us per request at the peak, under 3% |
| Kernel workers of the loop device | 14% of a machine, as much as the tunnel. A node gets too few writes to share its syncs |

## The targets at `4996379`

Three runs alternated with two of the release on one set of 60 machines. Eight clusters of seven machines ran both versions once each.

| Target | Release | `4996379` | |
| --- | --- | --- | --- |
| 2 GB/s for 60 s with a lost machine, p99 100 ms | 1,976, 1,981 MB/s; 692, 573 ms | 1,992, 1,991, 1,993; 424, 344, 326. The echo, without a loss: 53 to 92 ms | **Missed** |
| 1 GB/s: within 2x of the echo's 35 ms | 40, 33 | 32, 22, 21 | Met |
| 0.5 GB/s: within 2x of 19 ms | 24, 21 | 14, 12, 10 | Met |
| Per node from 6 to 60 machines: 0.9x | | 0.77x; the echo 0.65x | **Missed** |
| A machine lost at saturation: 500 ms | 5.5, 0.8 s | 1.4, 0.9, 0.7 s | **Missed** |
| With a slow disk, on 7 machines: 2 s | 11.9 to 18.6 s | 3.2 to 4.3 s | **Missed** |
| p99 during a rack's repair: 1.5x | Median second 2.2x, 1.9x; worst 5.7x, 4.9x | 1.09x, 1.15x, 1.26x; worst 1.6x, 2.5x, 2.0x | Met, except in the worst seconds |
| A 4 TB node in 20 minutes: 3.1 GB/s | | 1.0 GB/s under load, 2.3 without, in runs of seconds | **Not shown** |

- **2 GB/s is the peak, so its queues set the p99.** A request takes 2,582 us: 811 in the nodes, 265 in the gateway, 62 in the load generator, and 1,440 in the tunnel and the kernel's
  workers. The echo service takes 1,351 in all. The p99 is about the same before and after the loss. Packets fell from 14.5 to 12.8 and CPU time by only 4%, although the gateway's
  and the node's paths were both shortened: with ten nodes per machine their time follows wake-ups. The peak rose by 5%, which is inside the range of the runs.
- **The loss of a machine adds little to the longest write.** Saturation alone gives 0.7 to 0.9 s with the workstation mix, and the echo service 0.3 to 0.4 s.
- **With a slow disk,** 384 requests of 64 KiB need 1.4 s of it. The rest is third copies that are queued ahead of the waiting writes, and unequal turns among the volumes.
- **The healthy peak on seven machines** is 625 MB/s at a p99 of 127 ms, against 660 and 112. Three of the eight runs had 180 to 463 ms. A path target of 100 ms
  had a median of 125 ms against 180 in an earlier comparison, but fails the test of a saturated link. One healthy run left 184 blocks to repair; we did not trace it.
- **1,000 nodes were measured only on a busy machine,** with 20 cores and a shared disk. They were ready in 35 s and attached their volumes in 15 s, and in an earlier run in 49 and 31 s. Neither
  run kept up with 4,000 requests per second (p99 6 s), at 3.4 and 3.0 times the CPU time per request of six nodes. Whether that is the machine or a regression is not isolated. At 150 nodes, one run each
  on tmpfs, the release and the new code cost the same: 2,325 and 2,277 us per request. High water, with nodes of 64 MiB at 40%, raised p99 from 12 to 24 ms, and it was 21 afterwards. A boot storm shortly before
  `4996379` loaded the busiest node with 1.44 times the mean.

## 1,000 nodes without other load

We had blamed a busy machine for the overload of 1,000 nodes at 4,000 requests/s. That was wrong: one more run of 9a2ac9e, on all 32 cores and beside only
a short build, had a write p99 of 5.9 s and took 2.90 ms of CPU time per request, against 18 ms and 0.97 ms with six nodes. The nodes used 7 cores and wrote
6.0 GiB in 12 s. They were ready in 26 s, and all volumes were attached in 9 s. **The cause is not isolated.**
