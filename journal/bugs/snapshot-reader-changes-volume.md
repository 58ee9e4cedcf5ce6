# A snapshot's reader gets another snapshot

Found by an independent model-run test of the clients.

## Symptom

After its gateway's restart, a guest silently read another snapshot that had taken the name.

## Cause

QEMU reconnects by name, and former names were checked only for writes.

## Fix

The gateway's record of each local client has the volume and layer. A process that reconnects to another snapshot gets `EIO`.
A TCP client cannot be identified, so every client of its address gets `EIO` until `volume unlock`.

A later independent model-run test found the same for reads of a volume that was deleted with `--force`. They also get `EIO` until `volume unlock`.

## Cost

That process must restart to read the new snapshot. Over TCP, a reader that never reconnected also makes the unlock necessary.

## Test

`tests/bugs/clients/snapshot_reader_changes_volume.py`, also with `--recreate` and `--tcp`, and `stale_guest_reads_replaced_volume.py`.
