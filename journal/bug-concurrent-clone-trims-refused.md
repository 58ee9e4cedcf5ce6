# Concurrent clone trims refused

Found by an independent model-run test of the core; 965defd has the same cause.

## Symptom

On half full nodes of 256 MiB, 60 clones each trimmed their image of 128 MiB at once, and 51 to 57 got `ENOSPC`. Nothing was changed. One after the other, all succeed.

## Cause

Each trim stages a part of the granted rows, and so refuses the others. They retry in no order for 20 s, and the table does not grow for their demand.

## State

Open; no fix was built. Queueing them behind the lock of writes that wait for slots would order only one gateway thread, and would add up the timeouts when a grantor
is down. The node would have to tell claimed rows from spent ones in its refusal, and give the oldest request precedence, as it does for slots.

## Test

`tests/bugs/pressure/concurrent_clone_trims_refused.py`, an expected failure.
