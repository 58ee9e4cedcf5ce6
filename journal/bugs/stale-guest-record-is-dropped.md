# A stale guest's record is dropped

Found by an independent model-run test of the clients.

## Symptom

A stale guest overwrote a new volume of the same name, after another guest had written through its gateway or the controllers were rebuilt.

## Cause

An attach removed all records of its gateway's earlier sessions, also displaced ones. Former names exist only on the controllers.

## Fix

An attach keeps displaced records. The gateway's [file of each client](../clients-of-ended-sessions.md) also has its volume. A client that can have been
disconnected from another volume of that name cannot write until `volume unlock`, which the catalog records in `unlocked_layer_id`.

That failed if the gateway's directory was lost as well as the controllers' disks. The nodes therefore store the former names in the
[gateway table](rebuild-forgets-unwritten-guest.md), from which a rebuild restores the records. It holds those of the newest volumes, up to 4,096 records.

## Cost

After a failover and a move back, a revert or the reuse of the name locks that gateway until `volume unlock`.

## Test

`tests/bugs/clients/stale_guest_record_is_dropped.py` on both kinds of socket, also with `--rebuild`.
`tests/bugs/clients/lost_client_files_admit_stale_guest.py` loses both.
