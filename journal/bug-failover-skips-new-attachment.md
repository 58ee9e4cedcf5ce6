# A failover skips its new attachment

Found by an independent model-run test of the guests' failover. One variant is open.

## Symptom

As in [the failover to a retained attachment](bug-failover-to-retained-attachment.md), a stale guest overwrote its replacement's data.
Either a reader had kept the volume open on the replacement's gateway, or the leader failed between its open and its first write.

## Cause

Only the open of a closed volume required a new `Attach`, and a failed attempt was never repeated.
The reader also kept the gateway's record a transfer's source, whose `Attach` does not displace the destination.

A later independent model-run test found that a snapshot during that write also consumed the requirement.

## Fix

The first write of each handle asks the leader for silent users, unless that handle has opened a closed volume and attached it (`reattach.rs`).
If there is one, or the attachment had no writer left, `Reattach` ends it and takes the next in one commit. Without a leader the write proceeds.
`Reattach` then runs in the background, and replaces any `Detach`, so no hand-over precedes it. It needs no stamp, because it has no effect once the attachment has ended.

A first fix sent `Detach` and `Attach` before the next write. It missed a guest that wrote only once, and any guest while an earlier writer's connection stayed open.

## Cost

Two round trips for that first write; with `Reattach`, a drain and two commits. A new writer on a transfer's source cancels the transfer if the destination is silent.

## Still open

If the new guest's gateway also fails before it reaches a leader, nobody records its writes, and the stale guest takes over.
Refusing that guest's writes would break the promise that attached volumes work without the controllers.

## Test

`tests/bugs/clients/failover_skips_new_attachment.py`, with `--election`, `--writer` and `--unwritten`, and `snapshot_cancels_reattachment.py`. `--kill-source` is an expected failure.

## Review

An independent model-run review refuted that the only alternative is to refuse the new guest's writes. The stale guest's takeover needs the controllers, which could
cancel a transfer whenever its source's attachment ends uncleanly. That was not attempted; a migrated guest whose source crashes before the hand-over would then get
`EPERM`.
