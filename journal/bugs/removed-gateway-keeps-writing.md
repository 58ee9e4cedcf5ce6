# Removed gateway keeps writing

Found by an independent model-run test of the operator's tools. 965defd has it.

## Symptom

The controllers stopped directly after `gateway remove` had succeeded. That gateway still wrote 15 s later.

## Cause

The command sent the revocation to one group. The other nodes learn of it from their next heartbeat, and never from each other.

## Fix

`gateway remove` and `credentials revoke` also send the list to every node that is up, and warn of those that do not confirm it within 5 s.
A node that the command does not reach still needs the controllers for it. So do the revocations by `node remove` and `controller remove`.

## Cost

The command calls every node, and waits 5 s for one that has just fallen silent.

## Test

`tests/bugs/recovery/removed_gateway_keeps_writing.py`.
