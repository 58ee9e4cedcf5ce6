# A one-way partition closes a Rust client's volumes

Found by an independent model-run test of the clients.

## Symptom

A Rust client received no packets, or a firewall reset its connections. Its volume was then deleted or reverted without `--force`.

## Cause

The leader took every close or reset of the connection for the process's exit. A running client also closes a connection that is silent.

## Fix

A running process sends TLS's `close_notify` before it closes a connection, so only an end of stream without that alert shows an exit. A reset shows none.
Requiring a last report instead would leave the volumes of every program open that exits without `Volume::close`.

## Cost

The kernel also resets the connection of a process that ends with unread data, as one does that was paused or had blocked its thread. Its volumes then stay open until `volume unlock`.
An independent model-run test saw that for 11 and 18 of 40 clients that were killed while they read another holder's volume. The fix stays, because the deletion was worse.

## What remains

A reset still ends a session that has only snapshots open, so that a killed export never blocks a deletion. Such a reader then gets an error, and no wrong data.

## Test

`tests/bugs/clients/one_way_partition_closes_rust_client.py`, also with `--reset --revert`. `--reset --snapshot` and `killed_rust_client_keeps_volume.py` are expected failures.
