# A group rebuild published the whole catalog for each group

Found by an independent model-run test of the operator's tools. The [export's fix](export-spans-group-rebuild.md) caused it.

## Symptom and cause

Each group's `BeginChanges` raised `group_rebuild_count` in every volume. With 1,365 empty groups and 1,000 volumes, the rebuild sent 146 MB.

## Fix

The controllers keep the revision of the latest mark, and skip it for a group that had already lost its majority then. No export, import or flatten can have used that
group's blocks since. The same script then showed 16 MB. Cost: one revision in the controllers' state.

## Test

`marks_volumes_once_for_each_loss_of_majority`.
