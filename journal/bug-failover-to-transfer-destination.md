# A failover to a transfer's destination is taken for a migration

Found by an independent model-run test of this release's fixes. Fixed, except with another TCP client of the guest's address.

## Symptom

A transfer is permitted, and the source's gateway is killed and restarted. Before QEMU reconnects, the guest is replaced on the
destination, writes and stops. The stale guest's pending write then overwrote that data.

## Cause

`list_migrated_sessions`, from [an earlier fix](bug-migration-of-unwritten-guest-refused.md), closed the ended session's record instead of
displacing it whenever the source's gateway was running.

## Fix

The record is closed only if the gateway has [reported](clients-of-ended-sessions.md) that each of its clients has reconnected or ended.

A first fix took any open or close in a later session for the reconnection, so that a reader defeated it.

## Cost

If a TCP guest sends no request between its gateway's restart and its migration, the ended session is displaced. A later TCP guest
on that gateway needs `volume unlock`. That also holds for a guest that has not written since the upgrade.

## Still open

A TCP connection from the guest's address counts as its reconnection. If it is another client's, the stale write is applied.
The gateway sees the same events as in `tcp_migration_refused_after_restart.py`, where the last writer is the guest that has migrated back and must be admitted.

## Test

`tests/bugs/clients/failover_to_transfer_destination.py`, also with `--late-transfer`, `--reader` and `--tcp`. `--tcp --tcp-reader` is an expected failure.

## Review

An independent model-run review refuted that the two scripts are indistinguishable: in the migration, a second `volume transfer` names the source before the guest
returns, and the failover has none. Keeping the ended TCP session displaced until such a transfer should pass both, at the cost of `volume unlock` for a TCP guest
that starts there without one. That was not attempted, and a stale guest that outlives a transfer back would remain ambiguous.
