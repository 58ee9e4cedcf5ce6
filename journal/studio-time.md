# Where the time of the studio run goes

## Questions that need separate machines

0.3.0 has never run on more than one machine. On one, the round trip is 0.05 ms and all processes share their cores, so it cannot answer these:

1. Eight machines: do the scripts work, and does 0.3.0 start, fill and survive a power loss over a network with a round trip of 2 to 3 ms?
2. Sixty machines: where does the time of the studio run go, what do certificates and position reports add to 0.2.0, and how far is either from the echo service?
3. The same machines: what do a lost machine at the peak, the power loss of a rack and a rolling restart cost, and does every block end with three copies?

## Method

600 nodes of 640 MiB on 60 virtual machines of 4 cores were 85% full. 58 machines each had a gateway with 52 volumes. `benchmarks/scale/summarize_studio.py` computes the table
from each machine's steps and from two samples per second of its CPU, disk and process totals. The nodes also counted their calls (`experiments/call-counts.patch`).

- **The machines differ.** Over the first run, the hypervisor took 6% of the median machine's time (*steal*), over 20% of six machines', and 51% of the slowest one's. A round trip took 1.7 ms (1.1 to 5.3), and a durable write of 4 KiB 0.33 ms.
- **The limit of a phase of load** is the echo service on the same machines, directly before it. It sends the same sizes at the same times, and waits for two of three replies. It has no TLS, disk or NBD.
- **The limit of a transfer** is its bytes over the machines' bandwidth. One stream in each direction on all machines at once carried 155 MB/s on the median machine, or 9.3 GB/s in all.
- **The limit of the start and the attachment** is the CPU time that they took, spread over all cores. That is the least for this code, not for the hardware.
- **Shares** are percentages of all cores' time until 90% of the machines had finished. *Computing* is qblock's user time and the load generator. *Sending* is the processes of the network's tunnel. *Kernel* is qblock's system calls
  and the kernel's workers, which serve both the network and the disk: the workers take 4 to 7% under the echo service. *Disk* is idle time with a disk request in flight. *Idle* is waiting for a message or for the next scheduled request.
  The kernel's two accounts differ by up to 3 points, so a row can exceed 100.
- **Latencies** are of writes of at most 64 KiB, from their scheduled time. For a phase of load, the three machines are ranked by their p99.

## First table: 8c19da7f

| Phase | Result | Limit | 965defd | 50% / 90% / last machine | p50; p99, ms | Computing / sending / kernel / disk / steal / idle | Why the last was last |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Start of 600 nodes | 6.0 s | 1.6 s | 4.4 s | 5.4 / 6.0 / 6.0 s | | 6 / 7 / 13 / 2 / 9 / 62 | No tail at a resolution of 0.5 s. All wait for the map and their partners |
| Attach 3,016 volumes | 5.7 s | 1.0 s | 1.9 s | 1.8 / 2.7 / 5.7 s | | 11 / 9 / 18 / 3 / 11 / 51 | Slower machine: 59% steal |
| Fill, 111 GB in three copies | 117 s | 36 s | 85 s | 43.5 / 48.0 / 117 s | | 8 / 19 / 15 / 4 / 13 / 42 | The same machine, 61% steal, with the same work. Four writes in flight leave the others idle |
| 0.5 GB/s | p99 70 ms | 14 | 25 | 70 / 99 / 918 ms | 9.0; 70 | 10 / 17 / 16 / 4 / 12 / 43 | The same, 57% |
| 1 GB/s | p99 123 ms | 26 | 45 | 123 / 236 / 2,064 ms | 18.7; 123 | 14 / 24 / 23 / 4 / 11 / 26 | The same, 52% |
| 2 GB/s | 1,767 MB/s | p99 44 ms at 1,350 MB/s | 1,923; 358 ms | 1.7 / 4.6 / 8.9 s | 391; 1,704 | 18 / 27 / 25 / 2 / 15 / 15 | Another, 51%. All are overloaded |
| Peak, depth 64 | 1,647 MB/s | 2,363 | 1,963 | 224 / 367 / 995 ms | 54; 224 | 17 / 27 / 26 / 3 / 13 / 16 | That one, 57% |
| 4 GB/s offered | 1,977 MB/s | | 2,379 | 3.4 / 4.6 / 7.1 s | 1,524; 3,424 | 17 / 23 / 22 / 2 / 12 / 25 | The slowest, 42% |
| Peak, a machine lost after 9 of 21 s | Longest write 12.0 s | 1.8 s without a loss | 14.9 s | 317 / 508 / 1,671 ms | 49; 317 | 16 / 26 / 25 / 3 / 11 / 20 | The slowest, 55% |
| Repair of its 5.5 GB, at 0.5 GB/s | 20.0 s | 0.6 s | 18.3 s | 17.6 / 18.3 / 20.0 s | 12.6; 111 | 13 / 20 / 20 / 4 / 12 / 34 | Waiting: it was 45% idle, and the leader paces replacements |
| 1 GB/s, a rack without power for 8 s | Longest write 16.6 s | 3.8 s without it | | 215 / 922 / 10,748 ms | 26; 215 | 15 / 25 / 24 / 3 / 12 / 24 | The slowest, 58%, fell behind its schedule |
| Read back all data | 47 s | 12 s | 24 s | 11.4 / 14.3 / 47.4 s | | 10 / 20 / 17 / 1 / 12 / 42 | A third machine, 63% |

No request failed and every read was right. `fsck` then found three intact copies of all 1,691,976 blocks. A second run of 8c19da7f, after that of 965defd, had
77 and 116 ms at 0.5 and 1 GB/s, a peak of 1,617 MB/s against the echo's 2,187, and 1,300 MB/s with a p99 of 3.9 s at 2 GB/s.

**A rolling restart** at 0.5 GB/s restarted four hosts in 55 s, with a p99 of 88 ms and a longest write of 7.6 s. Their nodes stopped within 2 s, and `maintenance check` took 6 to 19 s for each.
In the first run, at 1 GB/s and with ten dead nodes, it refused the first host for 83 s, because overloaded gateways and nodes did not answer it in time.

**Up to the 90%, machines are busy with messages, and the last ones are slower machines.** What 0.3.0 adds is two kinds of synced calls:

| Per request, at 0.5 GB/s; at the peak | Echo | 965defd | 8c19da7f |
| --- | --- | --- | --- |
| CPU time of all machines, ms | 2.9; 1.3 | 4.4; 2.1 | 5.9; 2.9 |
| Packets | 11.2; 10.0 | 14.8; 12.7 | 22.4; 17.8 |
| Log syncs | | 2.4; 1.8 | 4.9; 2.5 |
| `Accept`, `Read` and `Stage` calls | | | 3.2; 3.3 |
| `Commit` notifications | | | 2.2; 2.0 |
| **`StorePositions` calls** | | 0 | 1.2; 1.4 |
| **`ReportPosition` calls** | | 0 | 1.25; 0.4 |

About a quarter of the writes store positions, with six calls that nothing shares: a gateway sends each node about one request per second. Overload raises that to 2.0 calls per request, which adds to the overload.

## When a write should store positions

The next question needs the same machines, because it depends on their delays and on their slow members: do [forwarded positions](position-reports.md), a later or an earlier start of a
witness round, and the choice of faster witnesses close the gap to 0.2.0?

Sixty other machines ran one profiling build, 45% full, in which all processes changed the variant every 2 s (`experiments/witness-round-variants.patch`). They were slower: the median one had 12% steal.
Each cell is the median over 6 or 8 seconds of the median machine. The p99 of one variant varies by a factor of two between its seconds. *t* is the time of the second vote.

| Wait for the third vote | 0.5 GB/s: `StorePositions` per request; p50; p99 | 1 GB/s | Peak: MB/s; calls; p50; p99 |
| --- | --- | --- | --- |
| *t*, from 6 to 25 ms, without forwarding (8c19da7f) | 1.65; 18.2; 108 | 1.92; 32.5; 255 | 1,589; 1.42; 59; 235 |
| The same with forwarding, as in all further rows | 1.77; 20.2; 120 | 1.93; 34.9; 262 | 1,580; 1.31; 60; 227 |
| Also the witnesses with the lowest latency first, as in the next five rows | 1.72; 17.6; 124 | 1.94; 31.9; 256 | 1,504; 1.44; 61; 255 |
| 2*t*, up to 300 ms | 1.22; 17.0; 147 | 1.38; 29.2; 260 | 1,649; 0.77; 53; 270 |
| The same, but no wait for a member whose last replies took longer | 1.91; 18.2; 226 | 1.72; 31.9; 232 | 1,584; 1.08; 56; 283 |
| 4*t* | 0.82; 17.2; 186 | 0.93; 26.3; 285 | 1,651; 0.52; 53; 276 |
| 4*t*, and no wait for such a member | 1.12; 16.9; 133 | 1.25; 26.3; 243 | 1,613; 0.69; 52; 325 |
| The same, asking all three witnesses at once | 1.42; 16.1; 149 | 1.70; 27.9; 269 | 1,662; 0.76; 56; 271 |
| Always 300 ms | 0.24; 16.3; 331 | 0.53; 22.8; 367 | 1,679; 0.38; 50; 307 |

**Wrong guess: no variant lowers the p99.** Fewer rounds lower the median by up to a third and raise the peak by up to 6%, and the p99 pays for it. A gateway hears from a node about once per second, so the node's last latency
predicts little. 2*t* also made a simulated write beside a paused member take 54 ms, where its test permits 50.

The wait therefore remains *t*, and only its upper bound rises from 25 to 300 ms. That changes nothing until the second vote takes 25 ms, and then keeps an overload from starting more rounds. It was not measured by itself.

## `maintenance check`

The check has every gateway open a new TLS connection to every node. All 35,400 started at once and in the same order, so each gateway had 600 handshakes in one queue with a timeout of 5 s. One overloaded gateway
reported most nodes as unreachable, and the median machine's p99 had peaks of two to four times its usual value, at about the interval of the checks. The probes now start 5 ms apart, from a random node.

## Second table: f9fac8a6

The question is the same as for the first: where does the time go after the changes of the request path, the store and the position reports, against 965defd and the echo service on the same machines?

These were a third set of 60 machines, with a round trip of 2.0 ms and 136 MB/s per stream, or 8.1 GB/s in all. That rate is no strict limit: the median machine's fill was slightly faster. Compare only within a table.

| Phase | Result | Limit | 965defd | 50% / 90% / last machine | p50; p99, ms | Computing / sending / kernel / disk / steal / idle | Why the last was last |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Start of 600 nodes | 7.9 s | 2.1 s | 8.0 s | 7.1 / 7.9 / 7.9 s | | 6 / 9 / 12 / 2 / 6 / 66 | No tail |
| Attach 3,016 volumes | **8.6 s** | 1.4 s | 1.8 s | 6.7 / 7.7 / 8.6 s | | 6 / 5 / 7 / 1 / 5 / 75 | All waited for [an election](#the-leader-loses-its-term-when-all-gateways-attach) |
| Fill, 111 GB in three copies | 89 s | 41 s | 84 s | 38.9 / 48.3 / 88.7 s | | 10 / 21 / 15 / 5 / 12 / 38 | Slower machine: 45% steal |
| 0.5 GB/s | p99 71 ms | 16 | 36 | 71 / 124 / 514 ms | 11.3; 71 | 10 / 17 / 15 / 4 / 15 / 41 | Another, 58% |
| 1 GB/s | p99 151 ms | 27 | 110 | 151 / 393 / 2,056 ms | 28.5; 151 | 16 / 25 / 21 / 4 / 15 / 23 | That one, 43% |
| 2 GB/s | 1,695 MB/s | p99 145 ms at 1,237 MB/s | 1,822; 467 ms | 2.7 / 6.4 / 8.0 s | 655; 2,736 | 19 / 28 / 24 / 2 / 16 / 13 | That one, 21%. All are overloaded |
| Peak, depth 64 | 1,361 MB/s | 2,006 | 1,793 | 279 / 512 / 709 ms | 65; 279 | 17 / 27 / 22 / 3 / 16 / 18 | A third, 44% |
| 4 GB/s offered | 1,907 MB/s | | 2,013 | 4.1 / 5.2 / 6.5 s | 1,982; 4,112 | 20 / 28 / 23 / 2 / 15 / 13 | The controllers' machine, 37% |
| Peak, a machine lost after 9 of 21 s | Longest write **1.7 s** | 1.4 s without a loss | 3.3 s | 266 / 369 / 668 ms | 61; 266 | 17 / 29 / 23 / 3 / 14 / 15 | The second, 34% |
| Repair of its 5.5 GB, at 0.5 GB/s | 28.6 s | 0.7 s | 25.8 s | 25.5 / 27.7 / 28.6 s | 15.2; 101 | 13 / 20 / 17 / 5 / 14 / 33 | No tail. The leader paces replacements by the gateways' latency |
| 1 GB/s, a rack without power for 8 s | Longest write 2.3 s | 1.0 and 3.0 s without it | | 176 / 463 / 1,163 ms | 33; 176 | 17 / 26 / 22 / 4 / 13 / 22 | A fourth, 53% |
| 0.5 GB/s, rolling restart of three hosts | Longest write 1.4 s | 0.4 and 1.0 s without it | | 97 / 213 / 356 ms | 16.9; 97 | 11 / 19 / 15 / 4 / 17 / 34 | The controllers' machine, 39% |
| Read back all data | 30 s | 14 s | 52 s | 14.9 / 24.8 / 29.6 s | | 6 / 16 / 11 / 0 / 12 / 54 | The fourth, 49% |

No request failed, every read was right, and `fsck` found three copies of every block in all runs. A second run of f9fac8a6, after that of 965defd, met slower machines: 157 and 274 ms at 0.5 and 1 GB/s against the echo's 24 and 46,
a peak of 1,365 MB/s against 1,657, and 14.5 s to attach.

| Per request, at 0.5 GB/s; at the peak | Echo | 965defd | f9fac8a6 | 8c19da7f, on the first machines |
| --- | --- | --- | --- | --- |
| CPU time of all machines, ms | 3.4; 1.5 | 4.6; 2.6 | 5.8; 3.3 | 5.9; 2.9 |
| Against 965defd on the same machines | | | 1.26x; 1.30x | 1.33x; 1.36x |
| Packets | 13.1; 10.1 | 15.2; 13.2 | 19.4; 17.6 | 22.4; 17.8 |
| Log syncs | | | 3.8; 2.4 | 4.9; 2.5 |
| `StorePositions` calls | | 0 | 1.3; 1.5 | 1.2; 1.4 |
| `ReportPosition` calls | | 0 | 0.24; 0.13 | 1.25; 0.4 |

- **The position reports are gone from the profile, and the latency has not followed.** The peak is 0.68 and 0.82 of the echo's, and 0.76 of that of 965defd.
- The longest write after a lost machine fell from 12 s to 1.7 s. That of 965defd fell from 15 s to 3.3 s too, so the machines explain much of it.
- `maintenance check` refused nothing, but took 17 to 23 s per host, with ten dead nodes in the cluster. We did not separate the spacing of the probes from the timeouts for those nodes.

### The leader loses its term when all gateways attach

In all three runs since the first table's, the leader lost its term during the attachment. In the two runs of that table it did not, and the machines were faster. In each run, 232 gateway threads sent `FetchLatestState` within one second.
The leader then used a whole core for 3 s, and its followers received 3 to 7 appends per second instead of about 20. By reading, each reply builds, encodes and signs the whole map, which would be 13 ms, and one `yield_now` between two replies
is too little for Raft. No profile confirms that. The replies to nodes are already encoded once per revision, and these should be too. That reading was wrong: [the cause was the nodes' updates](state-distribution.md#a-burst-of-changes).

## A slow disk and a lost machine

Seven machines answer the last question: how long does a write of f9fac8a6 wait when one disk is limited to 20 MiB/s and another machine is lost?

In one run each, the longest write took 2.7 s, and 3.3 s with 965defd. Every volume was saturated, so the target for light volumes was not tested. Both runs ended with three copies of every block.
**The healthy peak of 64 KiB writes before the failures was 494 MB/s against 818.** f9fac8a6 ran first, on new disks. Nothing is forwarded among seven nodes, and the cause is not isolated.

## 1,000 nodes on one machine

A profiling build with forwarded positions ran `bench footprint --quota 64MiB --nodes 1000` on an idle machine with 32 cores, at 4,000 requests per second.

| Data | Ready; attached | p50; p99, ms | CPU time per request | Machine |
| --- | --- | --- | --- | --- |
| tmpfs | 19 s; 16 s | 2.3; **6.9** | 4.4 ms | The idle cluster took 3.3 cores |
| The one disk, two runs | | Not finished after 115 and 200 s | | 15,000 to 56,000 writes per second; in the second half, 28 to 62% of the time waiting for the disk |

**The p99 of 6 s comes from the one disk that 1,000 logs share,** not from the protocol: no node can share a sync with another. The CPU time is not flat, though. With 150 nodes at the same rate per node it was 3.2 ms, and an idle node took 1.3 ms per second instead of 3.3.
That growth is not isolated. The profile of 150 nodes is flat: a node writes 24 log frames per second for ten accepts, each after a wake-up with cold caches.

## What stands in the way

| Target | Obstacle | Measurement |
| --- | --- | --- |
| p99 within 1.5x of the echo; 0.9 of its peak | A write needs the slowest of three members, or six more synced calls. On machines that lose 10 to 60% of their time to the hypervisor, a quarter of the writes take those calls | 1.3 to 1.8 `StorePositions` per request. Nearly without them, the peak rose by 6% and the p99 at 0.5 GB/s tripled |
| 2 GB/s without a queue | The machines: the echo service did not sustain it either | 1,237 and 858 MB/s, because its slowest machines fall behind. The tunnel and the kernel take half of all time |
| The long tails | Slower machines with an equal share of the load | The last machine of nearly every phase had 34 to 63% steal |
| Twice the CPU time of six nodes | Wake-ups with cold caches. Commit marks, witness reports and digest comparisons each add one to a node with four requests per second | 4.4 ms, against 0.8 for an earlier build on six nodes |

Machines of 8 cores [brought no gain](../docs/scale.md#machines-of-8-cores).

## Questions for the release

1. Seven machines: how long does a light volume's write wait beside saturating ones, a slow disk and a lost machine?
2. Sixty machines of 8 cores, because 4 were the limit: do they sustain 2 GB/s, and how far is that from the echo service and 965defd?
3. Sixty machines of 4 cores: the studio run and its failures with the release's executable, which has pacing and the [wait by host latency](witness-round.md).
4. One further machine of 32 cores, because ours was saturated by builds: does a takeover work on 600 nodes while a group has no majority, and what do 1,000 nodes cost with that executable?

The machine of the last question lost a fifth of its time to the hypervisor. The takeover worked, and 1,000 nodes did not finish within 150 s, which was not examined. An earlier takeover on our own machine, at a load of 350, was interrupted after 300 s
while it waited for `volume attach`. [Scale](../docs/scale.md) has the answers to the first two.

## Third table: cdc805cf

These were another 60 machines of 4 cores, and faster ones: the hypervisor took 7 to 12% of their time. Their bandwidth was not measured, so the transfers have no limit here. In this table, *sending* is only the tunnel's own processes,
and *kernel* includes the 4 to 12 points that no process accounts for. The limit of the peak is the better of the echo service's two phases; the other had 1,486 MB/s, because one machine with 62% steal took 23 s.

| Phase | Result | Limit | 965defd | 50% / 90% / last machine | p50; p99, ms | Computing / sending / kernel / disk / steal / idle | Why the last was last |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Start of 600 nodes | 4.9 s | 1.5 s | 4.8 s | 4.1 / 4.9 / 4.9 s | | 7 / 5 / 18 / 1 / 6 / 63 | No tail |
| Attach 3,016 volumes | 3.0 s | 1.0 s | 1.2 s | 1.6 / 2.0 / 3.0 s | | 15 / 6 / 27 / 2 / 8 / 43 | Slower machine: 57% steal. The leader kept its term in both runs |
| Fill, 111 GB in three copies | 58 s | | 47 s | 31.1 / 34.9 / 58.1 s | | 11 / 12 / 29 / 5 / 10 / 33 | Another, 50% |
| 0.5 GB/s | p99 39 ms | 13 | 19 | 39 / 50 / 451 ms | 5.6; 39 | 9 / 8 / 19 / 3 / 7 / 52 | Another, 46% |
| 1 GB/s | p99 38 ms | 17 | 17 | 38 / 58 / 144 ms | 8.9; 38 | 14 / 12 / 30 / 4 / 7 / 34 | That one, 23% |
| 2 GB/s | 1,948 MB/s | p99 31 ms | 1,981; 63 ms | 369 / 1,516 / 3,326 ms | 85; 369 | 18 / 15 / 39 / 2 / 11 / 15 | Another, 40% |
| Peak, depth 64 | 2,149 MB/s | 2,801 | 2,536 | 148 / 198 / 268 ms | 45; 148 | 19 / 15 / 38 / 2 / 9 / 17 | Another, 24% |
| Peak, a machine lost after 9 of 21 s | Longest write 1.2 s | 0.7 s in 5 s without a loss | 1.5 s | 175 / 240 / 520 ms | 45; 175 | 18 / 15 / 38 / 3 / 11 / 16 | Another, 34% |
| Repair of its 5.5 GB, at 0.5 GB/s | 8.9 s | | 7.8 s | 8.3 / 8.3 / 8.9 s | p99 of 28 to 87 by second | 14 / 11 / 26 / 4 / 9 / 35 | No tail |
| 1 GB/s, a rack without power for 8 s | Longest write 2.1 s | 0.3 s without it | | 134 / 410 / 1,229 ms | 17; 134 | 15 / 13 / 32 / 4 / 12 / 24 | Another, 55% |
| 0.5 GB/s, rolling restart of three hosts | Longest write 1.2 s | 0.2 and 1.1 s without it | | 55 / 138 / 264 ms | 8.4; 55 | 10 / 9 / 23 / 4 / 12 / 42 | Another, 40% |
| Read back all data | 24 s | | 18 s | 9.7 / 11.6 / 23.8 s | | 8 / 11 / 29 / 0 / 8 / 44 | That one, 47% |

No request failed, every read was right, and `fsck` found three copies of all 1,691,976 blocks in all three runs. The rack's runtime positions were erased with its power, so its nodes started as after a reboot.

- A request at the peak takes 1.20 and 1.35 times the CPU time of 965defd in the two runs, and 14.0 and 15.5 packets against 12.1.
- The p99 at 2 GB/s is far above that of 965defd because that rate is 0.93 of the peak, against 0.79.
- What stands in the way is [the certificate](witness-round.md#what-stands-in-the-way), and no longer the number of cores.
