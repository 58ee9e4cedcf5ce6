# Group rebuild leaves unreadable blocks

Found by an independent model-run test of 965defd.

## Symptom

`group rebuild` prefers a record without payload, destroys the last intact copy, and leaves `EIO` for good.

## State

Open. No fix has been attempted.

## Test

`tests/bugs/recovery/group_rebuild_leaves_unreadable_blocks.py`, `tests/bugs/disks/rebuild_leaves_unreadable_blocks.py`.
