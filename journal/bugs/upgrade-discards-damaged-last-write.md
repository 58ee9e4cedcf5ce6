# Upgrade discards damaged last write

Found by a model-run review of the journal of 965defd, and reproduced by an independent model-run test.

## Symptom

The upgrade from 0.1.0 discarded an acknowledged last write whose block had a flipped bit, and the write was then lost.

## Cause

Format 1 wrote a block concurrently with its frame, so the migration took an invalid block for a torn write and ended the log there.

## Fix

The migration keeps every valid frame, and flags an invalid block. That alone would make two copies that one power loss has torn a
majority without a payload, and hide their predecessor for good. Each node therefore reports such a write under a ballot of its own,
directly above the writer's. An intact copy on any member commits it. Its holder discards it once every member that is not lost has
replied that it has none.

The discard first ran as part of a resolution, which a node leaves to a reader that keeps raising the promise. That reader never
succeeded, so the discard now precedes that check.

If the last frame itself is invalid, torn and damaged frames can have the same bytes. With the other holder down, promise 3 requires an
answer in the torn case, so no rule is right for both. That does not cover a reachable holder, with which the write is
[lost too](upgrade-after-crash.md), and the fix above already gives up that answer for a torn block. A stop with SIGTERM is the way to avoid it, because a proof then follows the write.

## Test

`engine::migration::tests` in `qblock-store`; `tests/bugs/disks/upgrade_discards_damaged_last_write.py`, also with `--both`.

## Cost

After an upgrade that follows a crash, a block whose last write was torn can need all three members before it is readable
([open](upgrade-after-crash.md)).
