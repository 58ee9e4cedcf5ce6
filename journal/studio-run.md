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

## The targets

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
