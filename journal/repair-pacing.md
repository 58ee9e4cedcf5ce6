# The pace and the tail of a replacement

## Problem

After the loss of a rack, write p99 rose 7 to 11 times. The last tenth of a lost node took half the time.

Reading the pacer gave four causes. Its only signal was the node's own service time, so it saw neither the
network nor the source. Its guaranteed rate of 64 MiB/s per receiver suited a 4 TB node, but applied to each of
40 small nodes on one machine. Scrub kept the shared rate at its maximum between failures, so a replacement
started at full speed. And one queue served all kinds of transfer.

## Pace

| Option | Why not, or why |
| --- | --- |
| A window of transfers in flight | Its minimum of one block per node still saturates a shared machine |
| The node's grantor as the only signal | The same blindness to the network. It now limits repair to two transfers while clients wait for the disk |
| Yield whenever clients exceed 3 ms | With a low guaranteed rate, a replacement on slow disks would never speed up |
| A rate that yields to added delay (chosen) | Halves when fetches take 1.5 times their lowest average, or clients 1.25 times what they took before the replacement |

Each kind has its own queue and guaranteed rate, so none starves, and relocation and scrub get no more while
another kind runs. A rate rises only while it is the limit. A replacement's guaranteed rate follows the node's
capacity: 64 MiB/s at 4 TB, and at least 8 MiB/s. Last copies are not paced.

A wrong guess: the first version inferred idleness from a request count that it sampled at each adjustment. The
first adjustment then took requests of any age for recent ones, and an idle cluster began at the lowest rate.

## Tail

A simulated model isolates the distribution: 48 nodes, 2,048 groups of two blocks on average, and a fixed 4 s per
block and receiver. An even distribution would take 22 and 20 s. Cells are seconds until 90% and 100%, two seeds.

| | Seed 0 | Seed 1 |
| --- | --- | --- |
| Before | 56, 84 | 60, 104 |
| Batches of 1/256 of a node instead of 1/64 | 40, 56 | 40, 64 |
| And offers in proportion to the coordinator's share | 32, 56 | 36, 60 |
| And up to three refusals in search of an idle receiver (chosen) | 32, 52 | 28, 64 |

The total fell by 38%, nearly all of it through the smaller batches, and the time to 90% by half. The last tenth
still takes 38% to 56% of it. We attribute that to the largest groups, which one receiver copies: with sizes that
vary as in the model, one of seven blocks takes 28 s. With equal groups, as on a large node, 24 nodes took 22 s
against an even 16.7 s, with or without the last two changes. Splitting one group among receivers would need
another protocol.

One replacement per receiver, without exception, was rejected by reasoning. After the loss of a rack there are more
offers than receivers, and every refusal costs a connection and a new plan. The search for idle receivers adds
partners, by estimate up to ten per survivor instead of two to four.

For 4 TB among 600 nodes, about 140 offers run at once. Their guaranteed rates add up to 9 GB/s, and 20 minutes
need 3.3 GB/s, or 93 MB/s from each of 36 sources. That is arithmetic, not a measurement.

## On separate machines

600 nodes of 640 MiB on 60 machines, one rack lost at 0.5 GB/s, with the new pacer and before the changes to the
tail. Two single runs:

| Worst p99 during the repair | p99 before | 90% of 5.5 GB | All |
| --- | --- | --- | --- |
| 25 ms | 13 to 18 ms | 6.6 s | 15.6 s |
| 33 ms | 19 ms | 10 s | 19 s |

The parts of the pacer were not measured separately.

## On one machine

`qblock bench rack-loss --nodes 24 --racks 12 --fill 70% --rate 500 --volumes 24`, on 32 cores that other work kept at
a load of about 100. That work dominates the latencies, so these runs show no gain in p99. They do show the cost: small
nodes on a busy machine copy 360 MiB three to four times more slowly.

| Build | p99 before, during, after, in ms | Seconds until 90% and 100% |
| --- | --- | --- |
| Release 0.1.0 | 85, 257, 9 | 2.1, 2.1 |
| Release 0.1.0 | 11, 137, 44 | 2.1, 2.6 |
| New | 1,286, 80, 311 | 6.6, 9.1 |
| New | 11, 170, 43 | 6.2, 8.2 |

A run of the new build with 40 nodes, at a load above 400, had 182, 25,428 and 1,024 ms and lost no copy. We did not
isolate its cause.

## The guaranteed rate of small nodes

The floor was first 2 MiB/s. A test on real processes then failed once: under load, the one node that could replace a lost rack ran at that
floor, and 360 MiB took more than 3 minutes. The floor is now 8 MiB/s, which changes only nodes below 500 GB. The figures above
and those of the studio run were measured before. The next section has its cost, and its replacement.

## One budget for the cluster

The floor of 8 MiB/s turned out to be expensive, and the receivers' own feedback made the tail. We traced every adjustment
on 7 machines with ten nodes of 640 MiB each, under 52 MB/s of the main workload. That is the studio's 0.5 GB/s for each machine.

- **The floor alone saturated a machine.** Ten receivers at 8 MiB/s take 84 MB/s, where the clients sent 22. Almost every adjustment
  found a delay and stayed at the floor, while a fetch rose from 6 ms to between 50 and 130.
- **A receiver's bases were noise.** Its clients' base was a moving average of 16 requests at one instant: 0.7 ms on one node, and
  12.6 on another. The base of its fetches was their lowest average, from whichever source was nearest. With an unlucky base a receiver stayed
  at the floor, and at the earlier 2 MiB/s a batch of 29 MB takes 14 s. That fits the tail of 35 MB/s on 60 machines, which we had blamed on the group count.
- Coordinators that searched for an idle receiver sent 2,577 offers per second, more than there were fetches.

| Option | Outcome |
| --- | --- |
| Let a base rise while its receiver is at the floor | Not built. A receiver has about 140 blocks to copy, too few to detect a rise of a fifth |
| A rate for each coordinator, from its share of the lost node | Not built. It meets a deadline, but cannot use spare capacity |
| The leader keeps one budget, from the latency that the gateways report (chosen) | It measures the target itself, over all requests and with the network. Its loop takes about 2 s |

Each second the budget is multiplied by the square of 1.2 times the earlier p90 over the present one, within 0.5 and 1.5. The p90 is the
median gateway's, so one slow hypervisor decides nothing. The budget starts at a sixteenth of the traffic that the cluster has carried before and does not carry
now, and is at least 16 MiB/s. The guaranteed rate of a receiver remains 64 MiB/s for 4 TB, now in proportion down to 64 KiB/s. A coordinator
makes fewer offers while a receiver's share is below 16 MiB/s. Last copies are exempt from both.

| One of 7 racks lost, single runs | Copied | p99 before; during; in the worst second, ms |
| --- | --- | --- |
| Receivers' feedback, floor of 8 MiB/s | 3.9 GB at 310 MB/s | 22; 242; 469 |
| The budget, first version | 1.9 GB at 48 MB/s | 14; 29; 104 |
| The same in another run | 1.7 GB at 105 MB/s | 19; 154; 385 |
| With the first two corrections below | 1.7 GB at 118 MB/s | 12; 14; 20 |

Those versions followed the p99, with a factor of 1.3. Four mistakes, each found by a run:

- One second without a request lifted the limit. The benchmark pauses for 2 s between phases, so each repair began at full speed. It now takes 5 s.
- Every node that had copied within 2.5 s counted as a receiver. With short batches that count grew with the rate, and the last 90 MB of a node
  took 10 s. Nodes now report whether they are copying.
- The first reports name only a few receivers, which then got the whole budget each: 400 MB in 0.6 s, and a p99 of 35 ms after 6. The
  count now falls by at most half in a second.
- On 60 machines the budget fell after 6 s and stayed near 100 MB/s, although the p99 of small writes was back at its earlier 11 ms. A gateway's p99 of one
  second is its third slowest request, usually a write of 1 MiB, interpolated in a bucket that spans a factor of two. We did not log it, so that cause is inferred.
  With the p90 the same repair ran at 380 to 580 MB/s, and a p90 of 1.5 times its base went with a p99 of 1.6 times. Hence the factor of 1.2.

On these machines the two targets exclude each other. 4 TB in 20 minutes is 3.1 GB/s, as much traffic as 1 GB/s of client writes, which alone
more than doubles the p99. Full-sized nodes resolve that in favor of redundancy, through their guaranteed rate.

## A join that outran its disk

With one disk limited to 20 MiB/s, 2 of 9 runs on seven machines completed no write at all for 3 s. We suspected the unpaced repair of last copies, and the growth of the
data file. The slow node's counters showed 64 MB of block writes beside four client writes, and `received_bytes_rebalance` explained them: the copies that it had
skipped made it the emptiest node, so it was offered groups. A join handed each block to the open log frame and fetched the next, at a guaranteed rate near the whole disk's.
Each frame then carried 30 MB, and every write waited for two. A join now writes a block before its record, as repair does, which limits it to 64 blocks.

## Results

`4996379` on 60 machines, with 5.5 GB of a lost rack at 0.5 GB/s of load:

| | Seconds | p99 before; in the median second; in the worst, ms |
| --- | --- | --- |
| Three runs | 23.8, 13.0, 12.0 | 12.7; 13.8; 20.9, then 10.9; 12.5; 26.9, then 10.9; 13.7; 21.4 |
| The release, alternating | 4.0, 4.4 | 17.3; 38.4; 98.8, then 14.8; 27.5; 72.2 |

The median second meets 1.5 times, and the worst does not. Where we looked, it was the fourth, when the budget had grown twice before its effect was reported.

One node of 60 with 6.6 GB and 3,276 groups took 6.6 s under 0.1 GB/s of load, where `6a8745d` was unfinished after 30 s. Its p99 stayed between 7 and 9 ms, and the rate was still
rising, at 1.9 GB/s. Without load another took 2.9 s. Both include the grace period of 1 s, and are single runs. Neither shows the 3.1 GB/s of a 4 TB node in 20 minutes over its whole length.
