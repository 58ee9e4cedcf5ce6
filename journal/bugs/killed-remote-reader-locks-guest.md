# A killed remote reader locks out a migrated TCP guest

Found by an independent model-run test of the control plane. No release has it.

## Symptom

A remote TCP reader ended with an unread reply. A guest then started on another gateway and migrated to the reader's over TCP. Each write got `EPERM`.

## Cause

The reader's kernel sends a reset, which [counts like a timeout](tcp-guest-replays-write.md). The guest's first attachment displaces the resulting record.

## Still open

The gateway sees the same when a firewall resets a guest that has yet to write. Counting the reset as a close would let that guest overwrite its replacement's data,
which is worse, so the rule stays. Limiting the refusal to the reader's address would help only guests on other hosts, and was not built.

## Test

`tests/bugs/clients/killed_remote_reader_locks_guest.py` is an expected failure, also with `--running`.
A guest that was already writing is neither the reader nor its replacement, so its later writes do not end the record.

## Review

An independent model-run review could not refute that the two resets are identical. The later connection can differ, by its address or TLS certificate,
so the argument covers only clients that share both, as in the test.

The transfer is no evidence either. If it lifted the displacement, a reset guest that had yet to write could reconnect during the transfer and overwrite data, which is refused today.
Nor is another address: a guest's host can get a new one during the partition that has reset it.

An independent model-run review of the later additions upheld the arguments about the transfer and the address. But the test's reader is libnbd without a metadata
context, which [its handshake tells from QEMU](reset-connection-locks-reused-name.md). The argument therefore covers a killed QEMU, not this test.
