# No space for missing copies

Found by an independent model-run test of 965defd.

## Symptom

A cluster filled while one of six nodes was down within its grace period. After that node's removal, 80 to 144 blocks kept two copies.

## Cause

The controllers counted on the absent node's own space until the grace period ended.

## Fix

If the other nodes have the space for the copies of a node that is down without a hold, they keep it.

The first version remembered that decision per rack. An independent model-run test stopped a second node of that rack 10 s later, whose copies were then kept
without the test, and a cluster that was 75% full refused every new block. The controllers now decide again whenever any node stops or returns
(`tests/bugs/history/second_stop_in_rack_keeps_all_space.py`, and `limited_space::accepts_new_blocks_after_second_node_of_rack_stops_later_than_first`).

The others must have a quarter more space, so that restarts cause no `ENOSPC`. An independent model-run review objected that this trades third copies
for availability. The margin was removed, which [made rolling restarts fail](rolling-restart-refuses-new-blocks.md), and is restored.
The bug remains open where the copies fit with less than that margin.

Where the copies do not fit at all, nothing is kept: no refusal would let the replacement finish, and every restart would refuse all new blocks. Such a cluster ends like one that
filled just before the node failed. A new leader decides again from the free space that is left.

## A large group

The kept space is spread over all nodes, but a group moves as a whole. If a large one is replaced last, it fits nowhere. One node now [frees the space for it](last-groups-fit-nowhere.md).
It showed in a trial in which all simulated clients stored witnesses: `planner::keeps_space_from_new_blocks_for_copies_of_removed_node` then failed for 3 of 31 seeds,
and for 1 of 61 without that step. `keeps_space_for_large_group_of_removed_node` reproduces it.
With 48 added blocks it depended on the message order: in one run the emptiest node had 53 slots below its repair limit, and the group needed 52.
With 144 the bug showed for 15 of 15 seeds, and no node had more than 101 such slots.

## Test

`tests/bugs/pressure/no_space_for_missing_copies.py`, and `planner::keeps_space_*_for_copies_of_node_within_grace_period`. `*_without_spare_quarter` is the expected failure.

## Cost

New blocks get `ENOSPC` during a node's restart once they have used the margin, which is at least a quarter of its copies. A maintenance hold prevents that.
