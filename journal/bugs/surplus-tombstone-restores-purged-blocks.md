# A surplus tombstone lets a group rebuild restore purged blocks

This describes the rebuild that guessed. [Losses](../losses.md) have replaced it and its evidence: these blocks now give `EIO` until the operator accepts them.

Found by an independent model-run test of the recovery tools, on 50ce584f, and diagnosed on 68c7ea6a. 965defd has it too.

## Symptom

A node was drained while it had tombstones. Those blocks were written, a member was imaged, and the blocks were discarded and purged. That member returned to its image,
and another lost its disk. Beside the intact member, `group rebuild` restored 32 of 32 discarded blocks.

## Cause

`check_surplus_copies` drops only payloads, so the tombstone stays and counts as checked. `collect_copies` drops a key only if every source counts as purged. It otherwise
takes the highest record of all sources, which is the image's.

## Fix

A surplus record without a payload no longer keeps a key that has a later, purged source.

## Test

`tests/bugs/recovery/surplus_tombstone_restores_purged_blocks.py` failed before the fix.
