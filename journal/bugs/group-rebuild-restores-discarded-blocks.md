# Group rebuild restores discarded blocks

This describes the rebuild that guessed. [Losses](../losses.md) have replaced it and its evidence: these blocks now give `EIO` until the operator accepts them.

Found by an independent model-run test of 4b6a304. The [use of surplus copies](group-rebuild-ignores-surplus-copies.md) caused it.

## Symptom

Blocks were discarded after a drain, and purged. All three members returned to an image with every write. After `group rebuild`,
128 of 128 discarded blocks had their old content from the drained node.

## Cause

Without an intact member, every surplus copy counted. A restored disk lacks an entry both if the block was written after the image
and if it was purged before it, and nothing told the two apart.

## Fix

Each incarnation journals the groups in which it has purged, and the highest purged tombstone of each volume. A node whose witness file
shows a rollback adds the groups and attach epochs of its stored state. The rebuild drops a key that no member's disk lists if all its
copies are at or below such a version. A damaged store has no such evidence.

| Option | Result |
| --- | --- |
| Count a restored member as intact | Rejected by reasoning: it loses the blocks that were written after its image |
| Only the purged versions | Passed the script. 7 discarded blocks returned in 13 rebuilds under load, presumably in groups whose members had all joined since the purge |
| Also the stored attach epochs | No mismatch in 24 rebuilds under that load; 39 in 15 before the fix |

37 of those 39 were discarded blocks that had returned. The other two appeared together with such blocks, and were not diagnosed.

That left the case in which all members' disks are empty or damaged. Nodes now also [drop their copies of discarded blocks](group-rebuild-with-survivor-ignores-cached-copies.md)
when the group's epoch changes, so a purged block has no copy left.

A discard that only the three lost disks knew is lost like any other write: before its purge, or while the former member is down. Every remaining disk is
then the same as in an execution without the discard, in which the rebuild must take the copy. No rebuild can therefore be right in both.
The executions differ only if the discard reaches a fourth disk before it is acknowledged. A former member can be down, and C9 forbids a wait for the controllers. Any other
witness can be lost with the members, which only moves the case to four lost disks. Ignoring surplus copies would instead
[lose the blocks](group-rebuild-ignores-surplus-copies.md) of the execution without the discard.

## Cost

One journal record for each purge message, and one version for each volume. As beside an intact member, a block that every
restored member had missed at its image is not taken from a surplus copy.

## Test

`tests/bugs/recovery/group_rebuild_restores_discarded_blocks.py` failed before the fix and passed 3 of 3 runs.
`group_rebuild_keeps_blocks_written_after_purge.py` guards against the opposite error. Only the load runs covered the attach epochs.
With `--erased`, the first script failed before the second fix. The simulator's
`former_member_drops_only_copy_of_block_that_was_purged_while_it_was_down` covers a restart.
`tests/bugs/recovery/group_rebuild_undoes_unpurged_discard.py` is an expected failure for a discard that only the lost disks knew.

## Review

An independent model-run review upheld the argument for a discard during which only the members are reachable, if the writer's disk is lost too. It fails for the expected
failure, in which the controllers and the gateway's disk survive. C9 forbids a wait only for absent controllers, and the [witness
tables](restored-node-votes-despite-gateway.md) already use both places. A record of discards there, while a former member has unchecked copies, would separate the
two executions. That a fourth disk can be lost too is no argument against a fix for three.
