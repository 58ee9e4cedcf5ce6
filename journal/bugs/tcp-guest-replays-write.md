# A TCP guest replays a write after a long partition

Found by an independent model-run test of the clients.

## Symptom

After a partition of over 60 s, a TCP guest overwrote its replacement's data. A forced detach or revert locked nobody, and an unforced deletion succeeded.

## Cause

The gateway took the timeout of the connection for a close.

## Fix

The gateway reports such a handle as open in a session of its own, which never polls. Its record is that of a gateway that has died, and inherits a displacement.
Until the controllers have it, the gateway keeps the handle, and refuses unidentified clients if that is stale.

## Cost

After such a timeout the volume stays open until the gateway attaches it again, another takes over, or `volume unlock`. After a takeover, that gateway's TCP clients need the unlock.

## Resets

A firewall's reset also counted as a close. It now counts like a timeout, unless `NBD_CMD_DISC` preceded it, or sock_diag(7) shows that a loopback client's
socket is closed (`tcp_peer.rs`). A remote client that is killed with unread replies therefore has the cost of a timeout.

## A proxy's close

A proxy's FIN counted as the guest's close, and so did a reset of both ends of a loopback connection. The gateway sees the same after the kill of a guest.
An independent model-run review pointed out that refusing both costs only availability.

A connection that has written and closes without `NBD_CMD_DISC` now leaves a [record of a lost client](../lost-clients.md), if it uses TCP or a known proxy and its handshake can be QEMU's.
Other clients do not reconnect by themselves, and many omit that command. After another gateway's attachment, the address needs a transfer or `volume unlock`.

## Failed attempt

`experiments/closed-client-keeps-name.patch` applies that record also to a revert and to the reuse of the name. `proxy_close_admits_stale_guest.py --delete` passed, but
`killed_tcp_guest_is_replaced.py`, which 0.2.0 passes, failed: after any killed guest or interrupted `qemu-img convert`, an unforced revert or reimage gave `EPERM`.
The gateway receives the same bytes in both scripts until the last write. It was not kept, so an operator's revert or deletion counts as the statement that the guest has stopped.
A guest that had not written leaves no record either, because every interrupted copy would.

## Test

`tests/bugs/clients/tcp_guest_replays_write.py`, `tcp_guest_survives_command.py`, `tcp_reset_admits_stale_guest.py`, also with `--remote`, and `killed_tcp_guest_closes_volume.py`.
The third waited for the volume to close, which was the bug; it now waits for the connection's end. Its `--remote` changed the route of 127.0.0.1, on which the gateway
does not listen, so its client had a loopback address. It now asserts the source address.
`proxy_close_admits_stale_guest.py`, also with `--unix --restart`, and `killed_tcp_guest_is_replaced.py`. The former's `--delete` is an expected failure.

## Review

An independent model-run review upheld that the two scripts send the same bytes. The patch prevents the overwrite and costs only availability, so the overwrite after a
revert or a name's reuse is open by choice.
