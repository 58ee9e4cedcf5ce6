# Group rebuild leaves unreadable blocks

Found by an independent model-run test of 965defd.

## Symptom

`group rebuild` prefers a record without payload, destroys the last intact copy, and leaves `EIO` for good.

## Cause

The joining node merged one source after the other and kept the highest ballot. Repair installs a record before its payload,
so the highest record can have no payload on any disk, and it replaced an intact older copy.

## Fix

The node lists all sources first, and takes the highest record that is readable, down to the absent record. A failed call
fails the rebuild. A lower record keeps its version and gets a ballot just above all that were seen, as in a resolution.
A new version was considered and rejected: in the present epoch, it could outrank the holder's later writes.

Both scripts passed 3 of 3 runs. Cost: the listings of one group are in memory at once.

## Test

`tests/bugs/recovery/group_rebuild_leaves_unreadable_blocks.py`, `tests/bugs/disks/rebuild_leaves_unreadable_blocks.py`.
