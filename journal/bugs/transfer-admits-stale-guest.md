# A transfer admits a stale guest

Found by an independent model-run test of 9132ff4.

## Symptom

After a failover, `volume transfer` to the old gateway let its stale guest overwrite acknowledged data.

## Cause

The permission removed that gateway's displaced sessions, so that a guest could migrate back.

## Fix

It no longer does. A migration's destination is a new process, which the gateway admits anyway.

## Test

`tests/bugs/clients/transfer_admits_stale_guest.py`, also with `--withdraw`.

## Cost

A guest that migrates over TCP to a displaced gateway needs `volume unlock` first.
