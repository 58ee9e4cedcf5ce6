# `volume unlock` keeps a TCP client's file

Found by an independent model-run test of failover.

## Symptom

A TCP guest ended without reconnecting to its restarted gateway. After `volume unlock`, a deletion and a new volume of that name, a new guest from that
address got `EPERM`. Release 0.2.0 accepts the write.

## Cause

The unlock ends the controllers' record but not the gateway's file, so the new client counts as one that expects the name's former volume.

## Fix

The entry dates each unlock, and a running gateway ends the [record of a lost client](../lost-clients.md) when it sees a later one.

## Test

`tests/bugs/clients/unlock_keeps_tcp_client_file.py`.
