# No space for missing copies

Found by an independent model-run test of 965defd.

## Symptom

A cluster filled while one of six nodes was down within its grace period. After that node's removal, 80 to 144 blocks kept two copies.

## Cause

The controllers counted on the absent node's own space until the grace period ended.

## Fix

If the other nodes have the space for the copies of a node that is down without a hold, and a quarter more, they keep it.

The first version remembered that decision per rack. An independent model-run test stopped a second node of that rack 10 s later, whose copies were then kept
without the test, and a cluster that was 75% full refused every new block. The controllers now decide again whenever any node stops or returns
(`tests/bugs/history/second_stop_in_rack_keeps_all_space.py`, and `limited_space::accepts_new_blocks_after_second_node_of_rack_stops_later_than_first`).

## What remains

With less free space, nothing is kept. The controllers cannot know whether the node will return, so keeping the space always would give `ENOSPC` at every restart
of a node in a cluster without that headroom: above 81% on six nodes, or 49% if each of three racks has two. The documents promise that a restart causes no error.
A new leader decides again from the free space that is left. Such a cluster ends like one that filled just before the node failed.

Where the copies do not fit at all, no rule helps. Where they fit with less than a quarter to spare, a restart and a loss look the same until the node returns, and each
new block beyond the spare space must be either refused or given the copies' space. A smaller margin only moves the errors to restarts, so we left it.

## Test

`tests/bugs/pressure/no_space_for_missing_copies.py`, and `planner::keeps_space_from_new_blocks_for_copies_of_node_within_grace_period`.
`keeps_space_for_copies_of_node_within_grace_period_without_spare_quarter` is the expected failure for what remains.

## Cost

Clients that use up the spare quarter during one outage get `ENOSPC` earlier than before. A maintenance hold prevents that.
