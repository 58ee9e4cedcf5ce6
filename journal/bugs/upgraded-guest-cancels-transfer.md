# A guest that has been idle since an upgrade cancels its own transfer

Found by an independent model-run test of the NBD clients. It is open. After an upgrade from 0.2.0, it is a regression of [this fix](replacement-keeps-transfer.md).

## Symptom

A guest sends no request between the upgrade and `volume transfer`, and then writes on the source. After its migration, every write gets `EPERM` until it is restarted.

## Cause

QEMU reconnects only for a request, and the earlier release has left no client file. The handle is therefore newer than the permission, so its first write
cancels the transfer and displaces the destination, as a replacement's must.

## Rejected fix

The gateway could count every process that started before the upgrade as reconnected. But such a process can also open the volume for the first time,
as the replacement of a guest that has migrated. The gateway sees the same process age and the same requests in both cases, and keeping the transfer lets the stale guest overwrite data.

No patch was written. A build from before the regression keeps the transfer for such a handle: after an upgrade from 0.2.0 it passed the test below, and applied the stale write with `--replace`.

## Test

`tests/bugs/clients/upgraded_guest_cancels_transfer.py` is an expected failure. With `--replace` it checks that the stale guest is refused.
