# Read error during group rebuild

Found by an independent model-run test.

## Symptom

A transient read error on the survivor made `group rebuild` store zeros. After the first fix, one permanently bad sector made it fail for good.

## Cause

The rebuild took a failed read for an absent copy. The first fix failed the rebuild instead, until the error ended.

## Fix

If the copy is on a node that stays in the group, its record stands without a payload, and repair fetches that once it is readable.
The rebuild fails only if the copy is on another node, which repair would never ask.

## Test

`tests/bugs/recovery/group_rebuild_zeroes_after_read_error.py` and `tests/bugs/recovery/bad_sector_blocks_group_rebuild.py`.

## Cost

A block on a permanently bad sector gives `EIO` until it is wholly overwritten.
