# A guest that opened without a leader cancels its own transfer

Found by an independent model-run test of the control plane. This release introduced it.

## Symptom

A guest opened its volume without a leader, and first wrote during its migration. The destination got `EPERM`, also after another transfer and an unlock.

## Cause

The handle's `open_revision` stays at its maximum, so it counts as newer than every transfer. Its `Reattach` cancels the transfer and displaces the destination.

## Still open

The handle should get the leader's revision at its first report. A cached revision can be too low, which would admit a stale guest. That was not built, for lack of time.

## Test

`tests/bugs/clients/leaderless_open_cancels_transfer.py` is an expected failure.
