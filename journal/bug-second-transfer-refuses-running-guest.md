# A second transfer refuses the running guest

Found by an independent model-run test of the clients. 0.2.0 has it too. Open, without an attempt.

## Symptom

A guest has migrated and not yet written, and a reader keeps the source attached. After `volume transfer` to a third gateway, its write gets `EPERM`.

## Cause

The second permission replaces the unused first one. Keeping both would also admit the destination of a failed migration.

## Test

`tests/bugs/clients/second_transfer_refuses_running_guest.py`, an expected failure.
