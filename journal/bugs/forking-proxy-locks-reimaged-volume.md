# A forking proxy locks a reimaged volume

Found by an independent model-run test of the control plane. No release has it.

## Symptom

After a gateway's restart and the reuse of a volume's name, each new guest behind a forking proxy got `EIO`, also after `volume unlock`.

## Cause

Each child [matched the old client](forking-proxy-admits-stale-guest.md) by its parent, and no unlock applied to an identified process.

## Fix

An unlock applies once the process that made the earlier connection has exited.

## Cost and limits

Such a guest needs `volume unlock`, like one that uses TCP.

## Test

`tests/bugs/clients/forking_proxy_locks_reimaged_volume.py`.
