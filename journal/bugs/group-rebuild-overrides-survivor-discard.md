# Group rebuild overrides a survivor's discard

This describes the rebuild that guessed. [Losses](../losses.md) have replaced it and its evidence: these blocks now give `EIO` until the operator accepts them.

Found by an independent model-run test of b1461b5.

## Symptom

Blocks were discarded and purged. One member returned to an earlier image, one lost its disk, and the third was intact. `group rebuild` restored 128 of 128 discarded blocks.

## Cause

An entry on a member's disk always counted as a write that the survivor had missed.

## Fix

A node that detects a rollback before its first write journals the highest revision of its image. A key that only this node lists counts as purged if that revision precedes the survivor's
[latest purge or join](group-rebuild-with-survivor-ignores-cached-copies.md) in the group. A later image has the tombstones, because a purge's revision follows their confirmation.

Two cases remained, and each restored 128 of 128 blocks:

- Purges of an earlier release have no revision. At its first start, an upgraded node journals the highest revision of any group, which counts like a join.
- A damaged image has no reliable revision. Its key now counts as purged if its journal lacks the survivor's latest purge in the group, and the survivor has purged
  a later version of that volume.

## Limit

Open: a damaged image that has lost its journal, or predates the survivor's join or upgrade. The survivor has no versions for those purges. The image can also not be
told from a current disk that has lost the end of its journal, whose entries are acknowledged writes that the survivor has missed. The rebuild keeps them.

In one of 48 random losses of a model-run test of 50ce584f, 3 purged blocks returned from an intact image, while a drained node still had older surplus copies of
them. The cause is [a surplus tombstone](surplus-tombstone-restores-purged-blocks.md).

## Cost

A block that the survivor still lacked at that later purge is not taken from the image. A purge needs all members, so repair has normally copied its record by then.

## Test

`tests/bugs/recovery/group_rebuild_overrides_survivor_discard.py` failed before the fix, and with `--damaged` or `--upgrade` before the second one. With both, it is an expected failure.
`group_rebuild_keeps_blocks_that_survivor_missed.py` guards against the opposite error.

## Review

An independent model-run review upheld the limit for a lost journal and for purges before the upgrade. It does not hold for a join: the members that have the purged
versions could pass them to the joining node.
