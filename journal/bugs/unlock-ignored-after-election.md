# An unlock after an election has no effect

Found by an independent model-run test of the clients.

## Symptom

`volume unlock` succeeded, but the lock from the reuse of a name stayed.

## Cause

A new leader did not yet count the ended session as absent.

## Fix

The unlock waits until the leader can tell.

## Cost

Up to 4 s after an election.

## Test

`tests/bugs/clients/unlock_ignored_after_election.py`.
