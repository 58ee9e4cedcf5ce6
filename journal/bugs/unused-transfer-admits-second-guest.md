# A transfer that libvirt never ends admits a second guest

Found by two independent model-run tests. Fixed.

## Symptom

After `virsh migrate --offline`, or a migration that failed before QEMU started, the transfer stayed pending. A guest that was started from the same definition on the destination took the running guest's volume.

## Cause

The hook relied on a `release` call after each `migrate`. libvirt sends one only if it has begun to start a process.

## Fix

- A requested transfer expires after 8 s unless its destination connects.
- A start within that time must not use it either. `migrate` puts a token into the incoming definition, and records it in a file. `start` withdraws the transfer, or fails, unless the guest has that token
  and libvirt has not stored it.

[The options](../transfers-without-a-source.md) has the reasons.

## Test

`tests/bugs/migration/second_guest_uses_requested_transfer.py`, the simulator's `refuses_second_guest_after_abandoned_migration`, and `scripts/qemu-guest/migrate-with-libvirt`.

## Cost

A stopped guest that is moved with `--offline` needs `volume transfer`. The leader asks both gateways twice a second until the destination connects, and the source until its guest has left.

## Review

An independent model-run test broke the first version in three ways, all fixed. `start` succeeded if the cluster did not reply, and now fails while the file exists. It took a connection on the destination for the
guest's arrival, and now needs the end of the source's process. It also refused a renamed guest for good. `booting_guest_uses_transfer.py` and `renamed_guest_cannot_start.py` show them.
