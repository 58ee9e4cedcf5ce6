# A transfer outlives a failover

Found by an independent model-run test of the clients.

## Symptom

After a failover during a migration, a guest on the old destination took the volume from the running one, and a transfer to the old source counted as a withdrawal.

## Cause

The permission and the mark of its source remained.

## Fix

An attach that displaces the source or the destination cancels the transfer. So does the destination's close of a volume that nobody else has open.

## Cost

The transfer must then be repeated.

## Test

`tests/bugs/clients/transfer_is_taken_for_withdrawal.py`, also with `--second-guest`, and `unwritten_guest_is_overlooked.py`.
