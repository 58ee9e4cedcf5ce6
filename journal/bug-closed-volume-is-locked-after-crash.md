# A closed volume is locked after its gateway's crash

Found by an independent model-run test of this release's fixes; 0.2.0 does not have it. Open.

## Symptom

A gateway is killed within 30 s of a clean close, and restarts. After a read elsewhere, an unforced deletion and the reuse of the name,
a new guest on that gateway gets `EPERM`. So does a new TCP guest after a write elsewhere. `locked_gateways` is empty.

## Cause

The fence of a holder without an open record commits `RecordSilentHolder`, from [an earlier fix](bug-unreported-writer-survives-failover.md).
That also applies to a session that had no guest when it ended.

## Options considered

Neither was implemented, because each lets a stale guest overwrite data.

- Omit the record if the gateway runs again. The unreported guest of the ended session can reconnect to that process.
- Omit it if the session polled until its end. A guest can open the volume and write under the retained attachment before its report commits.

A fix needs the restarted gateway to prove that its predecessor had no client, but it records only those of the Unix socket.

## Test

`tests/bugs/clients/closed_volume_is_locked_after_crash.py`, also with `--move`, is an expected failure.
