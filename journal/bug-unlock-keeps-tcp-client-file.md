# `volume unlock` keeps a TCP client's file

Found by an independent model-run test of failover. Open.

## Symptom

A TCP guest ended without reconnecting to its restarted gateway. After `volume unlock`, a deletion and a new volume of that name, a new guest from that
address got `EPERM`. Release 0.2.0 accepts the write.

## Cause

The unlock ends the controllers' record but not the gateway's file, so the new client counts as one that expects the name's former volume.

## Options

Not attempted: the gateway could remove the file when it sees the unlock. The entry does not date an unlock, so an earlier one would then admit a stale guest to the new volume.

## Test

`tests/bugs/clients/unlock_keeps_tcp_client_file.py` is expected to fail.
