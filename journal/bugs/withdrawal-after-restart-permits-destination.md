# A withdrawal after a restart permits the destination

Found by an independent model-run test of the NBD clients. 0.2.0 has it too.

## Symptom

The source's gateway restarted under an idle guest during a migration. After `volume transfer --to SOURCE`, both the destination and the source could write.

## Cause

The command first superseded the ended session's record, which alone marked the source. It then counted as a new transfer, from the destination.

## Fix

A command that names the pending transfer's source supersedes nothing.

## Cost

If the restarted gateway cannot see that its guest has left, as over TCP, a transfer back before the guest's first write counts as a withdrawal, and must be repeated.

## Test

`tests/bugs/clients/withdrawal_after_restart_permits_destination.py`.
