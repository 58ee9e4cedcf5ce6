# An idle guest of a restarted gateway survives a failover

Found by an independent model-run test of this release's fixes.

## Symptom

A gateway restarts under an idle guest on the Unix socket. Another client writes through it, or `volume unlock` runs. After a later
failover, or a forced deletion and the reuse of the name, the stale guest reconnected and overwrote its replacement's data.

## Cause

The write or unlock removed the ended session's record. Only the placeholder handle, which the gateway keeps open for the idle guest,
became stale, and the reconnection got a new handle.

## Fix

The reconnection takes over its placeholder handle, so the guest is treated as if it had reconnected at the restart.
A first design compared the client with the gateway's own displaced sessions. It was rejected because that entry is removed when the placeholder closes.

## Cost

Such a guest must be started again after a takeover, like a connected one. A client without a placeholder, as on TCP, is
[not covered](idle-guest-loses-volume-after-restart.md).

## Test

`tests/bugs/clients/idle_guest_survives_failover.py`, also with `--unlock` and `--delete`.
