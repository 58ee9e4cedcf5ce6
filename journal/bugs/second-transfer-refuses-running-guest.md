# A second transfer refuses the running guest

Found by an independent model-run test of the clients. 0.2.0 has it too.

## Symptom

A guest has migrated and not yet written, and a reader keeps the source attached. After `volume transfer` to a third gateway, its write gets `EPERM`.

## Cause

The second permission replaces the unused first one. Keeping both would also admit the destination of a failed migration.

## Fix

Before it replaces the permission of a destination that has the volume open, the leader asks the holder to release the volume unless a handle that has written is open.
The source then counts as a reader, so either gateway's first write makes it the next transfer's source.

## Limit

A source that does not reply within 3 s, or that was fenced, remains the writer.

## Test

`tests/bugs/clients/second_transfer_refuses_running_guest.py`.
