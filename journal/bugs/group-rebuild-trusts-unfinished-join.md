# Group rebuild trusts the earlier copies of an unfinished join

This describes the rebuild that guessed. [Losses](../losses.md) have replaced it and its evidence: these blocks now give `EIO` until the operator accepts them.

Found by an independent model-run test of the recovery tools, on 68c7ea6a. 965defd passes it. The [use of a joining node's copies](group-rebuild-ignores-joining-node.md) caused it.

## Symptom

A drained node kept surplus copies, and a paused member delayed its next check of them by 30 s. In that time the blocks were discarded and purged, the node started to join
the group again, and two members lost their disks. Beside the intact member, `group rebuild` restored 64 of 64 discarded blocks.

## Cause

The node journaled its unfinished join before the first pass had dropped any earlier copy, and the rebuild takes every copy of such a group.

The 3 blocks of an earlier test, which still returned after this fix, have [another cause](surplus-tombstone-restores-purged-blocks.md).

## Fix

If the group has changed since the node's last check, the node first lists the entries of both remaining members. It drops its payloads of the blocks that both have discarded,
syncs its log, and only then journals the join. The pass would remove the same payloads, and needs the same listings, so the join depends on no further node.

The background check cannot do this, because the copies stop being surplus when the offer is admitted.

## Cost

One more listing and one sync for each such group. A node without entries of the group needs neither.

## Test

The simulator's `joining_node_drops_only_copy_of_purged_block_before_it_reports_unfinished_join` failed before the fix.
`tests/bugs/recovery/group_rebuild_ignores_joining_node.py` guards against the opposite error.
