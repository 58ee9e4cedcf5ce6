# A TCP guest that has reconnected and quit still counts as silent

Found by an independent model-run test of earlier fixes.

## Symptom and cause

A firewall reset only the guest's end. The gateway recorded the old connection as silent at its timeout, after the reconnection that would have cleared it.
After the guest had quit, deletion needed `--force`, and a new volume of that name gave `EIO` and `EPERM` to its address.

## Fix

A connection leaves no [record of a lost client](../lost-clients.md), in the gateway or the controllers, if another one from its address began to write after its last acknowledgement (`TCP_INFO`).

If the reset came first, the controllers' record ended only with an `Attach`, which a guest that reconnects under the same attachment does not send.
The gateway now ends it once no address has a record for that volume.

## Test

`tests/bugs/clients/reconnected_guest_locks_reimaged_volume.py` and `reset_guest_keeps_volume_open.py`.
