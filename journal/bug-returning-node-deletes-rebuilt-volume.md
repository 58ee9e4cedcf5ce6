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

## Cost

A revocation that the rebuild did not find is now lost on every process, instead of on all but a few. The command
[fails](bug-rebuild-drops-attached-volume.md) unless an unforced rebuild will find it. Blocks written before such a deletion lack the
returning node's copy until repair, so those that only one other member has are not guaranteed.

## Test

`tests/bugs/recovery/returning_node_deletes_rebuilt_volume.py`, which failed before the fix, and
`prefers_rebuilt_state_in_any_merge_order`.
`tests/bugs/recovery/rebuild_undoes_deletion.py` is an expected failure for a deletion that no node has stored.
