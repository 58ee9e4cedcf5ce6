# A reboot forgets an open proxy connection

Found by an independent model-run test of the [records of lost clients](../lost-clients.md). 0.2.0 has it too.

## Symptom

A remote guest used a proxy on the gateway's host, which lost power. The volume was deleted with `--force` and created again, and the old guest read the new one.

## Cause

The file of an open connection was synced, and kept across a reboot, only for a remote address. The guest behind a local proxy also outlives the host.

## Fix

Both now apply to every client that can be a proxy, as they already did to lost clients.

## Cost

Each loopback or proxy connection waits for four syncs. After a power loss, a loopback guest's volume counts as open until that address writes again, or until `volume unlock`.

## Test

`tests/bugs/clients/reboot_forgets_open_proxy_connection.py`, with loopback TCP and with the Unix socket. Both read the other volume before the fix.
It emulates the reboot by changing the boot ID in the gateway's files, so it does not test the syncs.
