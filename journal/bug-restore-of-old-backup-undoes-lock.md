# The restore of an old backup removes a gateway's lock

Open. Found by an independent model-run test of 3896c2d. 965defd has it too.

## Symptom

The whole cluster returned to an image, and `volume detach --force` then locked a gateway. `controller restore`, with a backup saved between
the image and the return, succeeded and removed the lock. That gateway wrote without a `volume unlock`.

## Cause

The backup's entry had a higher revision and attach epoch, so it replaced the nodes' entry. The [check for such backups](bug-restore-of-old-backup-deletes-volume.md),
`preserves_content`, does not compare `locked_gateways`. It also omits the pool, the limits and the multi-attach flag, which were not tested.

No fix was attempted.

## Test

`tests/bugs/recovery/restore_of_old_backup_undoes_lock.py` is the expected failure. It passes with `controller rebuild`.
