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
A reset still counts as a close, also one from a firewall or proxy.

## Test

`tests/bugs/clients/tcp_guest_replays_write.py` and `tcp_guest_survives_command.py`.
`tests/bugs/clients/tcp_reset_admits_stale_guest.py` is an expected failure for the reset.
