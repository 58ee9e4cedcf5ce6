# A reader locks out a migrated TCP guest

Found by an independent model-run test of failover.

## Symptom

A TCP guest migrated to a gateway on which an older reader had the volume open. After that gateway's restart, every write got `EPERM`.

## Cause

The reader kept the whole session displaced, and only a client with a known process could show that it was admitted later.

## Fix

A TCP client can be any unidentified earlier client of its volume. If all of those were admitted after a session's displacement, and that session's
client files are complete, the displacement does not apply to it. A timed-out connection has a session of its own, which still applies.

## Limit

An older reader that also uses TCP cannot be told from the guest, so that needs `volume unlock`, as [documented](../../docs/nbd.md#who-may-write).

## Cost

None is known.

## Test

`tests/bugs/clients/reader_locks_migrated_tcp_guest.py`.
