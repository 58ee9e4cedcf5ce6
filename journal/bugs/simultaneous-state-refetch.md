# Simultaneous state refetch

Found by an independent model-run test of 965defd.

## Symptom

With a catalog of 15 MB, 1,500 snapshots made 64 gateway threads fetch it again at once. The controllers sent 1.65 GB, and live
holders lost their volumes. No process or link had failed.

## Cause

A thread keeps signed updates as proofs. After it had received 4 MiB of them, its session polled for the whole state, and all
threads receive the same updates. A session showed that it was alive only by its next poll, so any reply that took 4 s made it silent.

## Fix

- While a poll's reply is arriving, the session sends `RenewSession` each second. That needs a second connection, because a server
  reads no requests while it has much to send. A gateway that receives nothing still loses its volumes.
- Only updates that are still kept count, and the limit is twice the whole state plus 4 MiB.
- The state is fetched outside the poll, from a random controller, after a random delay of up to 5 minutes.

Filling the test's catalog also showed a new bug. Nodes allocate space for the state as it grows, so a quick series of snapshots
reached a limit that was about to rise, and was refused. The leader now repeats such a command for 5 s first.

## Cost

A thread keeps up to twice the state's size in proofs, and whatever arrives during the delay. The first refusal at a real limit takes 5 s.

## Test

- `tests/bugs/transport/simultaneous_state_refetch.py` now also limits the traffic. The controllers send about 500 MB, which is the
  snapshots' own updates to 64 threads and the commands' copies of the catalog.
- `tests/bugs/transport/slow_poll_keeps_session.py`: on 965defd, one large update on a link of 2 Mbit/s costs the holder its volume.
- `proofs::tests` in `qblock-quorum`, and `waits_for_node_to_raise_its_state_limit` in `qblock-controller`.
