# A restart or rebuild refuses a migrated guest

Found by an independent model-run test of failover. The first case is fixed.

## Symptom

A migrated guest gets `EPERM` for every write after any of these:

1. The destination's gateway restarts during the migration, and a new handle then writes on the source.
2. `controller rebuild` or the upgrade from 0.2.0 runs during the migration, and the source then writes.
3. The guest returns to an NBD client process that sent nothing between its gateway's restart and the earlier hand-over.

Release 0.2.0 passes the three cases below. The rules that refuse a stale guest cause them, and stay because they prevent lost data.

## Cause

By the code:

1. The ended session is silent, so the new writer [attaches again](failover-skips-new-attachment.md) and displaces it.
2. Only the controllers store the permission, and a converted record lacks `precedes_transfer`. The destination then counts as any reader.
3. That client stays `Disconnected` while its process runs, so the hand-over displaces its session.

## Options

1. Exempting a destination whose gateway runs again is unsafe: the controllers see the same events if the guest has migrated, its gateway crashes, and a replacement starts on the source.
   They now [know whether the source's handle preceded the permission](reader-hides-replacement-guest.md), and only a later one displaces the destination.
2. The permission could be part of the volume's entry, which the nodes store. The upgrade could mark the records of a pending transfer.
3. The client can still reconnect with a pending write, and the gateway cannot tell that connection from a new open.

## Test

`tests/bugs/clients/restarted_destination_is_displaced.py`. Expected failures: `rebuild_displaces_destination.py` and `process_cannot_migrate_back.py`.
