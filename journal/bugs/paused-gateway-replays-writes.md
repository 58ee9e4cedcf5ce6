# Paused gateway replays writes

Found by an independent model-run test of 965defd.

## Symptom

A paused or partitioned gateway returned after its guest had run elsewhere, attached again, and replayed its queue over acknowledged data: 192 to 288 of 512 blocks.

## Cause

Each attempt of a write took whatever attachment it could get. Only a revert or forced detach made a handle stale, and a takeover did not.
The simulator and the fault harness took the replay for a slow write, which may take effect at any time until its reply.

## Fix

- `request_stamp.rs`: a write is stamped with the attach epoch at its arrival. Each attempt fails if another session has attached, or a detach was forced, since then.
  `Attach` compares epochs, so a client cannot miss such an attachment.
- A takeover makes the handles of the displaced session stale. On a multi-attach volume it only fails the waiting writes.
- The waiting writes of an NBD connection that closed without `NBD_CMD_DISC` fail. That covers a multi-attach gateway which was not the holder.
- `predecessors.rs`: the catalog lists the displaced sessions. A restarted gateway refuses the writes of a process that started before such a session had ended,
  until `volume unlock`. It records that time with the boot ID, so a guest that has moved back survives later restarts.

Failing at every unclean detach was rejected, because a snapshot or a reader also fences a guest that must continue.

An independent model-run test broke the first version twice. A snapshot's renewal counted as a change of writer, and refused a migrated guest's first write; the catalog now has `writer_epoch`.
And a worker took a sibling thread's live session for an earlier process, and recorded too early an end for it.

## Cost

- The stamp comes from the cached catalog, which lags by up to 1 s. A gateway's first write within that time after another gateway's attachment can get `EPERM`. Its retry succeeds.
- A TCP client cannot be identified. After a failover, a guest that moves back to the restarted gateway over TCP needs `volume unlock`.
- A client behind a proxy on the Unix socket has the identity of that proxy's process.

## Test

`tests/bugs/clients/paused_gateway_replays_writes.py`, `fenced_gateway_replays_writes.py`, `snapshot_export_admits_stale_guest.py` and `stale_guest_reconnects_after_takeover.py`;
`fencing::refuses_write_during_whose_wait_another_client_has_written_and_closed` and `hands_over_to_write_that_arrived_before_snapshot_of_source`. Every simulator run now checks that no write outlives another gateway's attachment.
