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
