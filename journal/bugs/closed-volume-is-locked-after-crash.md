# A closed volume is locked after its gateway's crash

Found by an independent model-run test of this release's fixes; 0.2.0 does not have it.

## Symptom

A gateway is killed within 30 s of a clean close, and restarts. After a read elsewhere, an unforced deletion and the reuse of the name,
a new guest on that gateway gets `EPERM`. So does a new TCP guest after a write elsewhere. `locked_gateways` is empty.

## Cause

The fence of a holder without an open record commits `RecordSilentHolder`, from [an earlier fix](unreported-writer-survives-failover.md).
That also applies to a session that had no guest when it ended.

## Fix

The restarted gateway [reports](../clients-of-ended-sessions.md) that its predecessor had no client. The controllers then end the attachment without a record,
or remove the record. After a reboot there is no such proof, and `volume unlock` is still needed.

Two options were rejected, because each lets a stale guest overwrite data.

- Omit the record if the gateway runs again. The unreported guest of the ended session can reconnect to that process.
- Omit it if the session polled until its end. A guest can open the volume and write under the retained attachment before its report commits.

## Test

`tests/bugs/clients/closed_volume_is_locked_after_crash.py`, also with `--move`.
`tests/bugs/clients/closed_volume_is_locked_after_reboot.py` is an expected failure for the reboot.
