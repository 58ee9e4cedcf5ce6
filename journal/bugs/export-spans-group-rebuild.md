# An export that spanned a group rebuild mixed two states

Found by an independent model-run test of the operator's tools.

## Symptom and cause

The export checked nothing at the end of a snapshot's image. If `group rebuild` returned blocks to an earlier version meanwhile, it exited with 0
and an image that the volume never had.

## Fix

Each volume counts the group rebuilds, and every export fails if that count has changed. `rebuilt_layer_id` misses a second rebuild.
Asking whether a group's earlier members have lost their majority would also fail an export during the planned removal of two nodes.

Cost: a rebuild publishes every volume's entry. A snapshot's export ends with one query of the leader, or its timeout.

## Test

`tests/bugs/recovery/export_spans_group_rebuild.py`, which failed before the fix.
