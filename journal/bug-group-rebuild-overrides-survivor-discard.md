# Group rebuild overrides a survivor's discard

Found by an independent model-run test of b1461b5.

## Symptom

Blocks were discarded and purged. One member returned to an earlier image, one lost its disk, and the third was intact. `group rebuild` restored 128 of 128 discarded blocks.

## Cause

An entry on a member's disk always counted as a write that the survivor had missed.

## Fix

A node that detects a rollback before its first write journals the highest revision of its image. A key that only this node lists counts as purged if that revision precedes the survivor's
[latest purge or join](bug-group-rebuild-with-survivor-ignores-cached-copies.md) in the group. A later image has the tombstones, because a purge's revision follows their confirmation.

An image that is also damaged has no reliable revision, and purges of earlier releases have none either. Its entries then count as before.

## Cost

A block that the survivor still lacked at that later purge is not taken from the image. A purge needs all members, so repair has normally copied its record by then.

## Test

`tests/bugs/recovery/group_rebuild_overrides_survivor_discard.py` failed before the fix. `group_rebuild_keeps_blocks_that_survivor_missed.py` guards against the opposite error.
