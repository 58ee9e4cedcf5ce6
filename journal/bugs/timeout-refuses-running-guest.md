# The timeout of an old connection refuses the new guest

Found by an independent model-run test of the guests' failover. No release has the bug.

## Symptom

A TCP guest's host died. After a forced revert and an unlock, a new guest ran on the same gateway. When the old connection timed out,
some of the new guest's writes got `EPERM`, and so did every later TCP connection.

## Cause

The gateway reports a timed-out connection as a session of its own. The controllers took it for a guest that the revert had not known, and displaced it after the unlock.
During the report, the gateway also refused every TCP client.

## Fix

That session is not displaced for the revert if its gateway has a record of the volume: the revert has locked that gateway, or the session inherits its displacement.
The gateway does not refuse a client that it admitted in a later epoch than the timed-out one.

## Cost

None. A TCP client that connects during the report still gets `EPERM` until it is committed.

## Test

`tests/bugs/clients/timeout_refuses_running_guest.py`.
