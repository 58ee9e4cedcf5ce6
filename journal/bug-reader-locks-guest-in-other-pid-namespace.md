# A reader locks out a guest in another PID namespace

Found by an independent model-run test of the NBD clients. No release has it.

## Symptom

A guest migrated to a gateway with its own PID namespace, on which an older reader had the volume open. After that gateway's restart, each write got `EPERM`.

## Cause

The reader keeps the session displaced, and the gateway can identify neither process, [as over TCP](bug-reader-locks-migrated-tcp-guest.md).

## Still open

Admitting the guest would also admit the reader, which can be a stale guest. On Linux 6.9 or later, the inode of `SO_PEERPIDFD` might tell them apart. That was not tried.

## Test

`tests/bugs/clients/reader_locks_guest_in_other_pid_namespace.py` is an expected failure.

## Review

An independent model-run review found no impossibility here. The kernel distinguishes the two processes; only the gateway's use of process IDs does not.
