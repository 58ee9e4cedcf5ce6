# A forced restore dropped a failover that only its backup had

Found by an independent model-run test of the [fix for old backups](restore-of-old-backup-undoes-lock.md), which caused it.

## Symptom and cause

A volume that the nodes listed took only its size from the backup. If only a lagging node was reachable, the displaced session was forgotten,
and its stale guest overwrote data.

## Fix

The restore takes the union of the displaced sessions, and the higher of each epoch and rebuild marker. Revisions cannot say which entry is later,
so it keeps the restrictions of both. Cost: an unlock may need to be repeated.

## Test

`tests/bugs/clients/restore_forgets_failover.py`, which failed before the fix.
