# A disconnected TCP guest reads another volume of the same name

Found by an independent model-run test of the control plane. It was not run on 0.2.0.

## Symptom

A guest's connection was reset, and its volume was deleted with `--force` and created again. It reconnected and read the new volume.

## Cause

The gateway compared a connection's volume only with those of earlier processes' clients.

## Fix

It also keeps a [record of a lost client](../lost-clients.md) for each connection that has timed out or was reset. The first fix had it only in memory, so that a restart admitted the guest.

## Cost

If a remote client is killed with unread replies and its export's name is reused, that address needs `volume unlock`.

## Test

`tests/bugs/clients/reset_guest_reads_replaced_volume.py`, also with `--restart`.
