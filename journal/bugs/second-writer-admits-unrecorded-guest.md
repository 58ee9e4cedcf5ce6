# A second writer admitted a guest that a rebuild had forgotten

Found by an independent model-run test of the fixes for stale guests.

## Symptom and cause

After a controller rebuild and a failover, a new guest wrote on the stale guest's gateway. That added the gateway's session to the
[recorded ones](rebuild-forgets-unwritten-guest.md), so the stale guest could write after the next restart.

## Fix

Only a gateway's records at the first attachment by another gateway count. Cost: later records exempt no guest from before the rebuild,
which then needs `volume unlock`.

## Test

`tests/bugs/clients/second_writer_admits_unrecorded_guest.py`, which failed before the fix.
