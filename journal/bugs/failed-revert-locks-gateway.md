# Failed revert locks gateway

Found by an independent model-run test of 965defd.

## Symptom

A forced revert says that it has not run, but has locked the gateway.

## Cause

A forced revert must detach and lock the writer before it can store the fence against it. The error for a failed fence
ignored that step.

## Fix

The error says that the data is not reverted, and names the locked gateways and `volume unlock`. Removing the lock instead
would be unsafe: it can be an earlier command's, and the operator has asked to stop that guest.

## Test

`tests/bugs/backup/failed_revert_locks_gateway.py`.

## Cost

None.
