# A voter that pauses during a group move fails a write after 60 s

Found by an independent model-run test of the data path. The [fix for a paused voter](paused-voter-stalls-committed-write.md) introduced it; it was never released.

## Symptom and cause

During a drain, one node was paused between a write's vote and its durable commit mark. The guest got `EIO` after 62 s, although every group had a majority.

`DurableMarks` looked up the third member once. A group has only two voters during a change, so it found none and awaited the paused voter, also after the change had ended.
It also called no other node before one voter had confirmed, so a write failed if both voters left the group and became unreachable.

## Fix

After each second without a result, `store_marks` refreshes the group's entry from its members and calls every current voter that it has not called yet.
The refresh finds the outcome of a change while the controllers are down. The third member is still not called while both voters are members and neither has confirmed.
Only confirmations of nodes that are members in the writer's map count, so the marks of a node that has left do not acknowledge a write.

Cost: a write takes at least 1 s longer if one of its two voters leaves the group before both have confirmed.

## Test

`two_votes::stores_mark_on_later_voter_if_voter_pauses_during_change` and `two_votes::stores_marks_on_current_members_if_both_voters_leave` in the simulator.
Without the fix, both get `NoQuorum` after 60 s.
