# A receive discards writes that only a mirror snapshot keeps

Found by an independent model-run test of [the terms](../mirror-terms.md). It is older than those.

## Symptom

A guest wrote to a received volume in a mirrored pool, and a cycle ran. The next stream was accepted, and two cycles later no site had the writes.

## Cause

Any snapshot below the head counted as keeping them, also one that a mirror or schedule deletes by itself.

## Fix

Only a user's snapshot, or the stream's base, counts.

## Cost

A written volume needs a user's snapshot before a receive, also if a schedule has taken one.

## Test

`tests/bugs/mirror/receive_discards_writes_below_mirror_snapshot.py`.
