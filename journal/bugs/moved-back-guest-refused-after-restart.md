# A guest that moved back is refused after a restart

Found by an independent model-run test of 9132ff4.

## Symptom

A guest moved back to a gateway that had been paused during its failover, before the old guest was stopped. After that gateway's
next restart it got `EPERM`. 965defd does not have this bug.

## Cause

A session stayed displaced until it closed its last handle, not its last stale one.

## Fix

It stays displaced until its oldest handle is newer than the latest takeover.

## Test

`tests/bugs/clients/moved_back_guest_refused_after_restart.py`.

## Cost

None.
