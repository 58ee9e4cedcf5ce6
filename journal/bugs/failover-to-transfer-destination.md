# A failover to a transfer's destination is taken for a migration

Found by an independent model-run test of this release's fixes.

## Symptom

A transfer is permitted, and the source's gateway is killed and restarted. Before QEMU reconnects, the guest is replaced on the
destination, writes and stops. The stale guest's pending write then overwrote that data.

## Cause

`list_migrated_sessions`, from [an earlier fix](migration-of-unwritten-guest-refused.md), closed the ended session's record instead of
displacing it whenever the source's gateway was running.

## Fix

The record is closed only if the gateway has [reported](../clients-of-ended-sessions.md) that each of its clients has reconnected or ended.

A first fix took any open or close in a later session for the reconnection, so that a reader defeated it.

## Cost

If a TCP guest sends no request between its gateway's restart and its migration, the ended session is displaced. A later TCP guest
on that gateway needs `volume unlock`. That also holds for a guest that has not written since the upgrade.

## Another client of the guest's address

Over TCP, a reader's connection counted as the reconnection, and the stale write was applied. This was first taken for indistinguishable from
`tcp_migration_refused_after_restart.py`. An independent model-run review refuted that: in the migration, a second `volume transfer` names the source before the guest returns.

The gateway now keeps a [record of a lost client](../lost-clients.md) until that address writes, and refuses it after another gateway's attachment unless a transfer names this gateway.
A TCP guest that has only read between its gateway's restart and its migration thus returns by a transfer, or with `volume unlock`.

## What remains, and why

A stale guest that outlives a transfer back can write before the migrating guest does. Both have one address and send the same bytes, and V12 promises the second one's write.

## Test

`tests/bugs/clients/failover_to_transfer_destination.py`, also with `--late-transfer`, `--reader`, `--tcp` and `--tcp-reader`.

## Review

An independent model-run review upheld this for two guests with one address and one certificate. `--tcp --tcp-reader --transfer-back` is its expected failure.
