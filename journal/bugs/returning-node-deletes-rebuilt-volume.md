# A returning node deletes a rebuilt volume

Found by an independent model-run test of b1461b5. 965defd has it too.

## Symptom

One node learned of a `volume delete` before the controllers were lost, and was down during `controller rebuild`, which listed the
volume again. A guest wrote to it. Once the node returned, the volume gave `EIO` for good, and a second rebuild dropped its data.

## Cause

A merge united the sets of deleted volumes whatever their revisions. Revocations merged in the same way.

## Fix

A revision counts the rebuilds, and the set of the later rebuild replaces the other one. A deletion is also ignored if a single
entry of a later rebuild lists the volume. The returning node takes the volume back, and repair restores its copies.

Giving that node a new incarnation was rejected: after a forced rebuild, two such nodes would end the majority of groups that hold
live volumes, for the sake of a deleted one.

That node had already dropped the volume's blocks, so a block that only one other member had could read as zeros. A node now drops them only once
another member of one of its groups has stored the deletion (`reclamation/deletions.rs`). Every unforced rebuild reads one of the two.

## Limit

The deletion itself is still undone. If no reachable node has stored it, the reachable disks are those of an execution without the command, in which the rebuild must list
the volume. Waiting for every node does not help if none has stored it, and would break O16. Storing an intent first only moves the window: the rebuild could not tell whether the
controllers had accepted or refused it. The command therefore fails in that state. `node remove` only warns, because it must work when no group has two members left.

A node still drops the layers of a deleted snapshot on its own knowledge. A wait there was not built, because commits drop such layers too, and overwrites on a full node depend on that.

## Cost

A revocation that the rebuild did not find is now lost on every process, instead of on all but a few. The command
[fails](rebuild-drops-attached-volume.md) unless an unforced rebuild will find it. A deleted volume's space is freed up to one heartbeat later, and not while neither a partner that knows of the deletion nor [the leader](isolated-nodes-keep-deleted-volume.md) is reachable.

## Test

`tests/bugs/recovery/returning_node_deletes_rebuilt_volume.py`, which failed before the fix, and
`prefers_rebuilt_state_in_any_merge_order`. `keeps_copies_of_deleted_volume_until_second_member_has_stored_deletion` covers the drop.
`tests/bugs/recovery/rebuild_undoes_deletion.py` is an expected failure for a deletion that no node has stored.

## Review

An independent model-run review upheld that a rebuild must list a volume whose deletion no reachable node has stored. That does not exclude a fix, because it considers
only an intent that precedes the decision. The controllers could decide first, keep the volume listed and refuse its opens, and show the deletion only once two members
have stored it. A rebuild could then undo only a deletion that nobody has seen. The cost is that no deletion takes effect without some group's majority. The argument
holds for a revocation, which must apply at once. For a snapshot's layers it gives a cost, not an impossibility.
