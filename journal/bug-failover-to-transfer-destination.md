# A failover to a transfer's destination is taken for a migration

Found by an independent model-run test of this release's fixes. Fixed, except with another client on the source.

## Symptom

A transfer is permitted, and the source's gateway is killed and restarted. Before QEMU reconnects, the guest is replaced on the
destination, writes and stops. The stale guest's pending write then overwrote that data.

## Cause

`list_migrated_sessions`, from [an earlier fix](bug-migration-of-unwritten-guest-refused.md), closed the ended session's record instead of
displacing it whenever the source's gateway was running.

## Fix

The record is closed only if a later session of that gateway has the head open, or has closed it (`has_successor_closed`).
`is_superseded` was considered and rejected: a transfer after the restart sets it without any reconnection.

## Cost

If a TCP guest sends no request between its gateway's restart and its migration, the ended session is displaced. A later TCP guest
on that gateway needs `volume unlock`.

## Still open

The controllers do not know which client a later session serves. Another client that opens the volume through the restarted gateway
counts as the guest's reconnection, and the stale write is applied. Always displacing the session would prevent that, but refuses the
running guest in `tcp_migration_refused_after_restart.py`. A fix needs the gateway to report which of its clients have not reconnected; that was not attempted.

## Test

`tests/bugs/clients/failover_to_transfer_destination.py`, also with `--late-transfer`. `--reader` is an expected failure.
