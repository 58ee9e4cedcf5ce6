# A reader locks out a guest in another PID namespace

Found by an independent model-run test of the NBD clients. No release has it.

## Symptom

A guest migrated to a gateway with its own PID namespace, on which an older reader had the volume open. After that gateway's restart, each write got `EPERM`.

## Cause

The reader keeps the session displaced, and the gateway can identify neither process, [as over TCP](reader-locks-migrated-tcp-guest.md).

## Fix

The client's file has the inode of `SO_PEERPIDFD`, which identifies a process in any PID namespace. That process keeps the epoch in which it was admitted.

## Limit

Before Linux 6.9 all processes share that inode, so the guest still needs `volume unlock`.

## Test

`tests/bugs/clients/reader_locks_guest_in_other_pid_namespace.py`.
