# A flatten or import that spanned a group rebuild lost blocks

Found by an independent model-run test of the [export's fix](export-spans-group-rebuild.md).

## Symptom and cause

A flatten ran with one node down, and `group rebuild` then lost its first copies. It continued and removed the intact parent, so 304 of 2,048 blocks
read as zeros. An import at first seemed safe, because the rebuild fences its writes. But it succeeded if the rest of its image was zeros.

## Fix

Both compare the volume's `group_rebuild_count` after their last write. The flatten copies again, and the import fails. Cost: one query of the leader.

## Test

`flatten_spans_group_rebuild.py` and `import_spans_group_rebuild.py` in `tests/bugs/recovery/`. Both failed before the fix.
