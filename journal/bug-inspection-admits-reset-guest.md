# Another connection makes a gateway forget a reset guest

Found by an independent model-run test of the fixes for stale guests.

## Symptom and cause

`match_silent_clients` takes any connection from that address to the export for the reconnection. After a forced deletion, the guest then reads
a new volume of the same name.

## Fix

Open; none was attempted. Keeping the entry would widen [the opposite bug](bug-reset-connection-locks-reused-name.md).

## Test

`tests/bugs/clients/inspection_admits_reset_guest.py`, an expected failure.
