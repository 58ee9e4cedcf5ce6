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

## Still open

A proxy's FIN counts as the guest's close, and so does a reset of both ends of a loopback connection. The gateway sees the same after the kill of a guest.
Counting each close without `NBD_CMD_DISC` as a timeout would fix it, but every interrupted client would leave its volume open until `volume unlock`. That was not built.

## Test

`tests/bugs/clients/tcp_guest_replays_write.py`, `tcp_guest_survives_command.py`, `tcp_reset_admits_stale_guest.py`, also with `--remote`, and `killed_tcp_guest_closes_volume.py`.
The third waited for the volume to close, which was the bug; it now waits for the connection's end.
`proxy_close_admits_stale_guest.py` is an expected failure.

## Review

An independent model-run review agreed that a proxy's FIN equals a killed guest's. The fix above costs only availability, so this overwrite is open by choice, without an attempt.
