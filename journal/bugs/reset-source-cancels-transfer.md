# A reset of a TCP guest's connection refuses it after a migration

Found by an independent model-run test of the guests. 0.2.0 passes, because it has no protection against stale guests here. Open.

## Symptom

1. The source's connection is reset during a migration, and QEMU reconnects and writes. The migrated guest's writes get `EPERM`.
2. The reset precedes the migration, and the guest only reads before it leaves. It gets `EPERM` when it migrates back.

## Cause

By the code:

1. The new handle follows the permission, so its first write [cancels the transfer](replacement-keeps-transfer.md) and displaces the destination.
2. The reset leaves a silent session, which only a write from that address ends. The hand-over displaces it, and a displaced session refuses its gateway's TCP clients.

## Why it stays

No fix was attempted. A killed client with unread replies also resets its connection, and a gateway knows a TCP client only by its address. In the first case, a guest
that has migrated and is replaced on the source host therefore causes the same events. Keeping the transfer would let it overwrite its replacement's data.
In the second, so does another client's read followed by a stale guest's write while the transfer back is pending.

## Test

`tests/bugs/clients/reset_source_cancels_transfer.py`, also with `--back`, and with `--restart` for a gateway restart in place of the first reset. All are expected failures.

## Review

An independent model-run review upheld both cases for a guest and a replacement with one address and one certificate.
