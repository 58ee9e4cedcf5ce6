# A disconnected TCP guest reads another volume of the same name

Found by an independent model-run test of the control plane. It was not run on 0.2.0.

## Symptom

A guest's connection was reset, and its volume was deleted with `--force` and created again. It reconnected and read the new volume.

## Cause

The gateway compared a connection's volume only with those of earlier processes' clients.

## Fix

It also remembers each client whose connection has timed out or was reset, until a connection from that address opens the same volume or the name is unlocked.

## Cost and limits

If a remote client is killed with unread replies and its export's name is reused, that address needs `volume unlock`.
Still open: the list is in memory, so a gateway that restarts after the reset serves the read. `--restart` shows that as an expected failure.

## Test

`tests/bugs/clients/reset_guest_reads_replaced_volume.py`.
