# A failover skips its new attachment

Found by an independent model-run test of the guests' failover. One variant is open.

## Symptom

As in [the failover to a retained attachment](failover-to-retained-attachment.md), a stale guest overwrote its replacement's data.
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

Two round trips for that first write; with `Reattach`, a drain and two commits.

## A source that fails too

If the new guest's gateway also failed before it reached a leader, nobody recorded its writes, and the stale guest took over.

After an unclean end of the source's attachment, the destination's `Attach` now cancels the transfer and displaces each of its own sessions that has ended, was silent
or has changed its leader since the permission. A model-run review proposed to cancel at every unclean end. That would refuse a migrated guest after one crash of its source.

A migrated guest thus gets `EPERM` if both gateways fail before its first write, or the source fails after an election. A new guest on the destination can then get it once.

## A guest that hangs while its gateway runs

That rule sees no failure if only the guest hangs, or if it has moved without a transfer.

An open that reaches the leader asks the holder to release the volume, so a holder that keeps it knows of that client. It also learns of earlier clients from
its `AttachReply`, and asks after each poll whether they have left. While one remains, a new writer waits for its `Reattach` instead of deferring it.

The cost is availability: without a leader, a new connection cannot write to a volume that another gateway has open, and gets `EIO` after 60 s. Its waiting write
also delays later writes to the volume. Recording the replacement's open on the controllers was rejected, because that open can lack a leader too.

At first, a `Reattach` waited for a large discard that needed the waiting write's blocks, until the write timed out. A simulated schedule found that. A `Reattach` takes no snapshot,
so it now runs between the parts of a discard.

## What remains

If the stale guest's own open reached no leader, neither the holder nor the controllers know of it. When the holder then fails, the controllers see the same messages as
in a failover from that holder to this guest, which must succeed. Only the holder could prevent the loss, by refusing every new writer without a leader, and so every
guest that reconnects during an outage. "Attached volumes keep working" forbids that. No fix was found that keeps both promises.

## Test

`tests/bugs/clients/failover_skips_new_attachment.py`, with `--election`, `--writer`, `--unwritten`, `--kill-source` and `--hang`, and `snapshot_cancels_reattachment.py`.
`failover_within_outage.py` is an expected failure for what remains.
`completes_transfer_unless_both_source_and_destination_have_failed` and `delays_new_writer_without_leader_only_while_another_client_has_volume_open` in `crates/qblock-sim/tests/client/open_volumes.rs`.

## Review

An independent model-run review refuted that the holder must refuse every new writer. A client that opens without a leader [announces
that](unknown-client-volume-deleted.md) to the members of the volume's first stripe, which all run in `failover_within_outage.py`. The holder could ask them before it
admits a new writer without a leader, and wait only if they list another gateway. The argument holds only if the two gateways reach no common member of that group.
