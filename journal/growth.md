# Balancing groups, and keeping replica sets few, during growth

## Problem

Rebalancing compared fills, and so moved only groups with data. After a growth from 3 to 12 nodes with little data, the first three kept 65,515 of the
65,536 groups each, took almost every new block, and filled to 94% beside nodes at 19%.

A model also predicted that growth multiplies the replica sets: a batch of a large node is one group, and each batch drew a new receiver.
`planner/cluster_model.rs` runs one real `Planner` per node on a shared map to check that. Nodes have 4 TB and are 70% full before each step; there are 65,536 groups and 25 racks.

| Nodes | Before: sets; partners; most groups and bytes, relative to the mean | After: sets; partners |
| --- | --- | --- |
| 25 | 734; 13 to 24; 1.36 and 1.28 | 237; 21 to 24 |
| 100 | 9,311; 5 to 58; 1.35 and 1.29 | 894; 24 to 38 |
| 300 | 32,470; 4 to 123; 1.24 and 1.17 | 2,303; 23 to 37 |
| 600 | 51,459; 4 to 200; 1.23 and 1.15 | 4,563; 23 to 39 |

The drift is real, and worse than the predicted 46,035. The old planner also missed 20% on full nodes. The new one stays within it after every step, and moves 5.4% more bytes
in all, partly because it balances further. These are single runs.

## Balance

| Question | Rejected, by reasoning | Chosen |
| --- | --- | --- |
| Where the counts come from | A survey of the map after each change; a new heartbeat field | `ClusterState` counts them as it merges |
| Which groups move | Only empty ones: at 1% fill a large node has none, and the fills differ by less than their margin. The largest first: the old nodes keep many small groups | Sizes whose mean brings both nodes to their fills and shares together |
| Oscillation | A timer between the goals | Data moves only under R13, which lowers the sorted fills. An empty group changes no fill, and moves only if its own sender or receiver is out of balance |
| Where a sender stops | At its share: one node added to 600 would get one group from each of 328 | Up to 9% below, so that it can give a whole set |
| The mean as the target | Three racks of different sizes never reach it | Shares capped per failure domain, as in the initial placement |

The first version moved data until a sender was within 10% of the mean, and then finished its set. In the simulator's test of halved quotas that moved 518 blocks, against 492 before.
It now stops at 12% unless the receiver lacks data, and moves 496.

## Each rule by itself

Model runs with 4,096 groups, from 6 nodes to 25, 50, 75 and 76.

| Planner | Sets | Partners | Most groups, at 75 nodes |
| --- | --- | --- | --- |
| Before | 2,368 | 2 to 67 | 1.26 |
| After | 669 | 25 to 35 | 1.12 |
| Without the goal for the counts | 658 | 22 to 34 | 1.24 |
| Without keeping a set's receiver | 2,474 | 15 to 72 | 1.12 |
| Without splitting the largest set first on a node with few | 569 | 5 to 36 | 1.12 |
| Without the weight against concentration on one partner | 652 | 25 to 35 | 1.12 |
| Without the receiver's slots for recent senders | 695 | 27 to 36 | 1.13 |
| Without the receiver's limit on empty groups | 669 | 25 to 35 | 1.12 |

Keeping the receiver left some nodes with three partners, and so three repair sources. Our first guess was that the partner weight sent a node the same set again and again.
The weight against that raised the minimum in some runs only. The cause was the sender: it drew its sets evenly, gave away all the small ones, and kept one large one.

The last three rules gain nothing in the model. It has no outdated maps, and a sender there makes its next offer without delay. On real nodes it first fetches the candidates,
while hundreds of others ask each second. The receiver's two rules rest on that reasoning, and have only unit tests.

## Real processes

Single runs of an optimized build on tmpfs, on a machine with a load of 30 to 40 on 32 cores. One client writes 300 blocks of 16 KiB per second, and its latency covers the growth and the next 14 s.
The time runs from the last added node, and includes the rest of the delay of 10 s.

| Growth | Time | Groups; bytes, relative to the mean | p99 before; during; longest write |
| --- | --- | --- | --- |
| 3 to 12, 65,536 groups, 8 MiB of data, old planner | Nothing moves | 0 to 4 | 4.8; 8.6; 16 ms |
| The same, three batches of 256 groups at once | 15 s | 0.88 to 1.12 | 4.9; 24; 57 ms |
| The same, one batch at a time (chosen) | 19 s | 0.88 to 1.10 | 4.7; 16; 34 ms |
| 218 MiB on quotas of 256 MiB, three batches | 18 s | 0.88 to 1.10; 0.94 to 1.05 | 4.0; 29; 74 ms |
| The same, one batch | 21 s | 0.89 to 1.11; 0.97 to 1.03 | 4.7; 15; 40 ms |
| 6 to 60, 8,192 groups, 4 stripes per node | 5 s | 0.88 to 1.11; 0.77 to 1.28 | 3.4; 12; 37 ms |
| 6 to 36, 34 stripes per node, two runs at a load of 60 | 8 s; 6 s | 0.90 to 1.11; 0.88 to 1.15 | 8.7; 82; 1,101 ms, and 5.4; 54; 486 ms |

The first run with 36 nodes aborted 136 changes, and the second none. Another cluster ran at real-time priority then, which we suspect but did not confirm as the cause.
The rest of the latency is not removed. An old node's profile is flat: encoding group entries, counting shared groups and surveying the map lead it. The pacer limits only data.

## Open bug: uneven bytes at a low fill

The simulator's growth from 3 to 9 nodes with seed 0 and 150 blocks misses the 20% target. It passed at 8950e675 with the same planner and different message timing.
Few schedules end in such a state, so the expected failure, `growth::balances_slots_at_low_fill`, writes it directly. The state below is unchanged after a further 180 s of virtual time without load.

| Count | Per node | Mean | Maximum, relative to the mean |
| --- | --- | --- | --- |
| Groups | 92, 92, 92, 80, 84, 84, 80, 84, 80 | 85.3 | 1.08 |
| Slots, of 600 | 58, 58, 64, 45, 48, 43, 47, 44, 43 | 50 | 1.28 |

Neither goal applies. Every group count is within an eighth of its share, so the 12% margin for data, which belongs to that goal, has no effect.
The fullest node is 2.3 points above the mean fill and the emptiest 1.2 below, and the goal for the fills needs 10 and 2.
`finishes_growth_under_load_while_nodes_and_controllers_fail` later met the same gap at twice that fill, with 121 slots against a mean of 100. A node now also rebalances while it is 18% and 2 points above the mean.
The 2 points leave the bug open below a mean fill of 10%: the state above ends at 62 slots at best.

## Estimates

Repair and usage counted an absent member with the mean size of a group. Its partners already report the real size for R18, so `Coverage` now uses that,
and the mean only where no partner reports. A volume's part of the absent node is still assumed to be its part of the others.
