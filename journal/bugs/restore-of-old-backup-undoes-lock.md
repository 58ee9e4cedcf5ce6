# The restore of an old backup removes a gateway's lock

Found by an independent model-run test of 3896c2d. 965defd has it too.

## Symptom

The whole cluster returned to an image, and `volume detach --force` then locked a gateway. `controller restore`, with a backup saved between
the image and the return, succeeded and removed the lock. That gateway wrote without a `volume unlock`.

## Cause

The backup's entry had a higher revision and attach epoch, so it replaced the nodes' entry. The [check for such backups](restore-of-old-backup-deletes-volume.md),
`preserves_content`, did not compare `locked_gateways`. It also omitted the pool, the limits, the multi-attach flag, the pools' quotas, the settings, and each node's drain and quota.

## Fix

The check compares all of those. A volume that the nodes list also keeps their entry, and takes only its size and its counters from the backup.
Its writer, its displaced sessions and any future field therefore need no comparison.

## Cost

Without a rollback, the restore is also refused if such a change has reached no reachable node. `controller rebuild` works then, and the change must be repeated.

## Test

`tests/bugs/recovery/restore_of_old_backup_undoes_lock.py`, `refuses_backup_that_would_undo_command` and `keeps_writer_that_backup_lacks`.
