# Older superblock leaves no log space

Found by seed 726 of the store's random test of restored files.

## Symptom

A store whose `store.data` was copied while it ran panicked at each start: "the log has no space".

## Cause

The copy had an old superblock, and frames that filled the whole ring from its tail. Recovery must append a frame.

## Fix

A running store never fills its log, so recovery reports a full one as damage, and replays only its first half. The node rejoins.

## Test

`restore::opens_log_that_has_wrapped_up_to_tail_in_older_superblock` in `crates/qblock-store/tests/store/`.

## Cost

None.
