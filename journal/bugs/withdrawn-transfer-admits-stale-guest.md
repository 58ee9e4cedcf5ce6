# A withdrawn transfer admits a stale guest

Found by an independent model-run test of the [records of lost clients](../lost-clients.md).

## Symptom

A guest's proxy was killed, and its replacement wrote elsewhere. The stale guest reconnected while a transfer back was pending. After that transfer's withdrawal and
the replacement's end, it overwrote acknowledged data.

## Cause

A connection that had once seen a transfer to its gateway kept its exemption, so that a migrated guest could [migrate on before it wrote](lost-client-record-follows-last-entry.md).

## Fix

The exemption ends with the transfer. Keeping it only while a transfer to another gateway is pending was rejected, since such a transfer would admit the stale guest again.

## Cost

That earlier bug is open again: if its address has a lost client's record, a migrated TCP guest gets `EPERM` when its next transfer is permitted or withdrawn before its first write.

## Test

`tests/bugs/clients/withdrawn_transfer_admits_stale_guest.py`, which read the stale value before the fix. `killed_tcp_guest_is_replaced.py --second-transfer` has that script's
former sequence, and is an expected failure.
