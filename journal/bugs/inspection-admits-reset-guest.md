# Another connection makes a gateway forget a reset guest

Found by an independent model-run test of the fixes for stale guests.

## Symptom and cause

The gateway took any connection from that address to the export for the reconnection, also after its restart. After a forced deletion, the guest then read
a new volume of the same name.

## Fix

Only a write or an unlock ends the [record of a lost client](../lost-clients.md).

## Cost

It widens [the opposite bug](reset-connection-locks-reused-name.md): a reader that reconnects no longer ends its record.

## Test

`tests/bugs/clients/inspection_admits_reset_guest.py` and `inspection_admits_guest_after_restart.py`.
