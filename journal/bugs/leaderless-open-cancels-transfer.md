# A guest that opened without a leader cancels its own transfer

Found by an independent model-run test of the control plane. This release introduced it.

## Symptom

A guest opened its volume without a leader, and first wrote during its migration. The destination got `EPERM`, also after another transfer and an unlock.

## Cause

The handle's `open_revision` stays at its maximum, so it counts as newer than every transfer. Its `Reattach` cancels the transfer and displaces the destination.

## Fix

The handle gets the revision of the first poll that follows its open. No transfer from before the open has a higher one. A cached revision was rejected, because
it can be too low, which would admit a stale guest. A transfer that is permitted before that poll's reply, about 1 s after the leader's return, still counts as older.

## Test

`tests/bugs/clients/leaderless_open_cancels_transfer.py`, and `keeps_transfer_at_first_write_of_handle_that_was_opened_without_leader` in `qblock-sim`.
