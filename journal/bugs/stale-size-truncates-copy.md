# An outdated size truncates a copy

Found by an independent model-run test of the clients.

## Symptom

`nbdcopy` connected to a gateway that had missed a resize, and succeeded with 8 of 16 MiB.

## Cause

An open without the leader confirmed only the name.

## Fix

If the confirmed size is larger, every read and block status request that [ends at the outdated size](new-tcp-guest-inherits-old-size.md) fails, unless the client holds the volume.

The first fix reported the error once. An independent model-run test of the connectors then got a successful `blockdev-backup` of 8 of 16 MiB,
because QEMU ignores a failed block status request. Failing one read as well would leave a client that retries, or a guest that is backed up later.

A client that reconnected to a restarted gateway kept its earlier size, and got at most one error. The [client's file](../clients-of-ended-sessions.md) now has the
unconfirmed size until a read or write succeeds, and the next process checks that size.

## Cost

A client that connected without the leader gets `EIO` for its last block until it connects again if the volume grew before its first read.

## Test

`tests/bugs/clients/stale_size_truncates_copy.py` and `stale_size_truncates_qemu_backup.py`.
`stale_size_survives_restart.py` and `confirmed_size_survives_restart.py` cover the reconnection.
