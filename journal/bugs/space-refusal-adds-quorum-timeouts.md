# A refusal for space makes quorum timeouts add up

Found because `tests/bugs/clients/documented_timeouts.py` failed three times on a busy machine.

## Symptom

With two of three nodes killed, up to 15 of 16 writes had no reply after 100 s. In the simulator the last one failed after 273 s instead of 60 s.

## Cause

The surviving member refuses a write while other writes' staged blocks hold its space. Such writes poll the node one at a time, under a lock.
Each then plans again with a read, which waited for a whole quorum timeout while it held the lock.
The script's failures left no trace, so that they had this cause is an inference from the symptom.

## Fix

After a wait for space, a write whose groups have an outage releases the lock, and shares the outage's timeout like a queued request.

## Failed attempts

- Pausing the survivor for up to 3 s at a time did not reproduce it, nor did small nodes alone. Delayed `Release` messages do.
- Keeping the write's own deadline across the refusal changed nothing, because the read has another.
- Ignoring the refusal once two members have failed left two writes late.

## Cost

None is known.

## Test

`outages::fails_writes_after_one_timeout_although_last_member_briefly_lacks_space` in the simulator's client tests.
