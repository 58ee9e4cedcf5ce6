# fsck ignores an acknowledged write without a commit mark

Found by an independent model-run test of the core.

## Symptom and cause

Two members acknowledged a write, and one of them stopped before its commit mark. `fsck` exited with 0 although the write had one reachable copy, and `block locate` named the previous version.
[An earlier fix](fsck-counts-writes-in-flight.md) took an unmarked record on one member for a write in flight, because an acknowledgement then followed the marks. Certificates replaced that rule.
`fsck` also counted the copies of a rebooted member that does not vote yet.

## Fix

While a member is absent, both commands count every record of the others as committed, as the check before `node remove` did. No other caller reads the marks for a decision:
the benchmarks' copy tracker only reports. `fsck` gives unconfirmed nodes 10 s, and then counts them as unreachable.
Another independent test had `block locate` name an overwritten version from a minority, so it now fails without a majority that votes.

## Cost

The reachable members hold the same records for an acknowledged write as for one that has reached only one of them. So beside an absent member, a write that is in flight for over 2 s counts as below quorum again.
A false alarm is the lesser harm, and a run without load ends it.

## Tests

`admin::reports_acknowledged_write_without_commit_mark_that_one_reachable_member_has` and `admin::counts_no_copy_of_rebooted_member_until_it_is_confirmed` in the simulator.
`admin::counts_record_on_one_member_as_below_quorum_while_another_is_absent` asserted the former rule, and now expects both of its blocks to be below quorum.
