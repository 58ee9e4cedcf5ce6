# A gateway's restart undoes an unlock

Found by an independent model-run test of the control plane. This release introduced it.

## Symptom

A TCP guest connected without a leader and later wrote. After a failover and `volume unlock`, its gateway returned, and a guest that migrated back got `EPERM`.

## Cause

The process that reports the open does not clear the file's `Unreported` flag. Its successor reports it again, and `add_unreported_client` recreates the displaced session.

## Fix

The connection clears the flag once the controllers have acknowledged a report that lists its volume. From then on its session has a record, which an unlock ends.

## Test

`tests/bugs/clients/restart_undoes_unlock.py`.
