# Windows that cost nothing without a standing queue

[The first flow control](flow-control.md) met its latency targets, but it delayed ordinary traffic and had long stalls. We logged
every request that waited for a window, every decision of a node, and the phases of each slow write. Unless stated otherwise, the
figures are single runs on a machine that others were using. They show causes, and are too noisy for differences below 1.5x.

## Ordinary traffic waited for windows

With the main workload at 12,000 requests per second on tmpfs, 2 to 3% of all messages waited in a gateway, which alone decides a p99.

| Cause | Now |
| --- | --- |
| A volume with a quarter of one 20 ms interval counted as a large writer. Every busy volume is that now and then, so the window for it stayed near 512 KiB | It needs a third of the last 160 ms, and 25 MiB/s |
| An unused window fell to 1 MiB, so everything behind a write of 1 MiB waited | 3 MiB |
| One pause of 100 ms lowered the window in each following interval, to 15 KiB. The run's p99 was 760 ms | At most one decrease until a request that arrived after it is answered |

The same run then had no waiting message in its measured phase. The first cause also applied to the lone large writer of the
benchmark, which starts directly after the light volumes: a busy one among them could leave the window low for seconds.

We tried idle windows of 16 MiB first. Four tests failed: a burst filled them, the first volume took the whole connection, and hedged
reads could no longer be withdrawn. We also ended the heavy volume's limit 500 ms after the last light request. The light volume's
p99 was then 51 ms against its 6 alone, so the limit again rises slowly. It falls to 680 KiB in one step: starting from the window in use
took about seven intervals, and the light p99 of a 3 s run was 13 ms instead of 4 to 5.

## The write of 94 s

Thirty seconds with a node that runs a tenth of the time reproduced it: 32 MB/s, and one write of 34 s. The node's window was at its
minimum of 4 KiB nearly throughout. Requests that are in flight during a pause take 180 ms whatever the window, so the *mean* delay
stayed above the target. Each connection was paced to five requests per second, the node idled while it ran, and the closed-loop load
collected in the queue of the busiest volume. Machines with steal time lose throughput for the same reason.

| Signal | Outcome |
| --- | --- |
| Mean delay over 20 ms | 32 MB/s, longest write 34 s |
| Minimum delay, as in CoDel | Rejected by reasoning: one read from memory hides the disk's queue |
| Smallest backlog divided by throughput | Rejected by reasoning: in a steady flow that is the mean again |
| Median by cost over at least 100 ms | 138 MB/s, 4.4 s. The window doubled whenever the median was low, and overshot |
| The same, but it grows quickly only while the 90th percentile is low | With a second node silent, the longest light write took 0.6 s. With higher percentiles, 5.8 and 1.6 s |
| The same with the restart below | 512 ms with the median, 377 with the third quartile |
| **The third quartile, and requests from before a decrease count as on target** | 187 ms. Before, one old queue lowered the window six times, to 5 KiB |

The start was now the worst part: the node received 80 MB before its first reply could lower a window. A connection whose node
has stalled therefore restarts at 1 MiB.

## Writes that waited for their third member

On seven machines every slow write had its quorum after 5 to 30 ms. The lost machine cost nothing: the longest write came before its loss.

| Cause | Change | Longest write with a disk of 20 MiB/s |
| --- | --- | --- |
| | None | 9.8 s |
| The lag limit fell only as copies were sent, so it needed seconds on a slow node. A write then waited for its volume's whole excess, and what a stall had left never expired | The limit is the connection's rate times 250 ms. A write waits for 1.5 times its own cost. A stall's excess expires | 4.8 s, p99 2.7 s |
| The write kept its blocks locked, so the next one waited twice. The factor 1.5 applies to all waiting writes together | Locks end at the quorum. The factor is 1.125 | 3.4 to 4.3 s in seven of eight clusters; a join caused 7.7 s in the other |

With 384 writes outstanding, that disk alone needs 1.4 s. A first version let every copy expire after a stall. Since the waiting writes
alone make the lag that long, the debt would have had no bound. Only the excess beyond them expires.

| Healthy, 64 KiB at depth 64, seven machines | MB/s | p99, ms |
| --- | --- | --- |
| b706ca5, two clusters | 703, 717 | 154, 95 |
| The first flow control | 659, 588 | 179, 287 |
| With the node's target at 500 ms | No better | |
| With the path's target at 500 ms; with its window at least 1 MiB | 610; 629 | 109; 93 |
| Median delay and the new lag limit | 628 | 102 |
| The same with the path's target at 100 ms | 671 | 84 |
| **The same with a path window of at least 256 KiB per volume, and the last row above** | 707, 663 | 99, 277 |

So the path's target was the cause, and not the node's. But at 40 ms a light volume behind a saturated link already waits 127 ms instead
of under 100, so we kept 20 ms and raised the minimum, in the end only for volumes that wait. Eight further runs each still favored 100 ms: a median p99 of
about 125 ms against 180, at 635 MB/s against 613. That trade-off remains. Marks for an accept that is already in flight used to take a packet of their own, about
5% of the CPU time there; they now wait for the next request.

### A pause of the senders

A connection's window follows the shortest delay of each interval. When all loads paused briefly, that was zero, and the windows doubled on a link that was as saturated as before.
In the simulator a light write then took up to 126 ms, against a median of 50. A window now grows by more than its fixed step only if the previous interval was below the target too. The longest write takes 69 ms.

## Slow disks and timeouts

The test with disk operations of 1.5 to 3.5 s passed by luck: 10 of 12 other seeds ended in `EIO` or `ENOSPC`. A write needs several
operations, so its call timed out before the first reply, and nodes resolved records that were not even durable yet. A node now reports
progress on a connection that it has not answered for 2 s, and adds four of its own syncs to the time before a resolution. All of 32
variations of the latency then passed. We did not run the two changes separately. A hung disk needs no timeout: its node closes all connections after 4 s.

## A gateway's memory

We had suspected third copies. With 240 connections, and an allocator that returns free memory at once, the peaks were 1.3 GiB for mixed writes,
2.7 GiB for writes of 256 KiB and 1.3 GiB for reads, against an input limit of 1 GiB. Such a write did not fit its input buffer after the
header, and the buffer was doubled. Buffers now have their frame's size. The limit itself is a quarter of what it was, since a volume starts at most 16 MiB.
With the default allocator, the same three loads in turn reached 1.3, 2.6 and 2.6 GiB before, and 1.0, 1.1 and 2.1 GiB afterwards. We did not analyze the growth during the reads.

## The windows' share of the lost throughput

Medians of three alternating rounds on the disk, in MB/s; the login storm ran once. "No windows" also has 64 MB of started requests per volume.

| | b706ca5 | Windows | No windows |
| --- | --- | --- | --- |
| One writer of 1 MiB at depth 64 | 664 | 618 | 599 |
| 64 KiB, 8 volumes at depth 48 | 504 | 471 | 488 |
| The render cache's mix | 626 | 605 | 562 |
| Login storm; disk bytes per written byte | 1,305; 23 | 1,057; 45 | 908, with the default of started requests; 45 |

What remains is not the windows'.

## Results

One run of each scenario with phases of 3 s and nodes of 1 GiB, shortly before the last change.

| | Measured | Target |
| --- | --- | --- |
| Light p99 alone; beside a large writer on another gateway; on the same, ms | 3.2; 4.2; 5.3 | 5, or twice: met |
| The large writer then keeps | 73%, 67% | Met |
| Slow and silent node: longest light write | 187 ms | Met |
| Missed copies at saturation | 0 | Met |
| Longest write, healthy; node killed | 50 ms; 44 ms | Met |
| Node paused | 133 ms, and 130 in an earlier run | **Missed**: 50. The first flow control had 30 to 41 on an idle machine |

We did not trace the last row. A write waits for a paused member for four times the connection's latency, which larger windows raise.

### Ten minutes with a slow node

`qblock bench overload slow-node` at 4996379, on tmpfs and a busy machine. No request failed.

| | First flow control | Now |
| --- | --- | --- |
| Longest write | 94 s | 7.1 s; p99 375 ms |
| Lowest throughput | Under 10 MB/s for over a minute | No second under 10 MB/s; 42 to 92 MB/s for the first two minutes |
| Largest node, first and second half | 195, 113 MiB | 209, 197 MiB |
| Largest gateway | | 280, 212 MiB |
| Highest debt | 5,900 blocks | 3,095 blocks, after 12 s |

The node's groups had moved away after about 150 s, so the rest of the run says little about a slow member.

**The debt exceeded its limit for the first 70 s.** `status` estimated up to 469 s of repair, against the limit of 30 s, and the backlog
took about 75 s to fall below 250 blocks. It only fell after its peak, and stayed under 30 s from then on. Nearly all of it arose in the first 5 s, probably
from the copies that a stall leaves and that expire without permits. Those are bounded by memory, and not by the node's speed.
