# The restore of an old backup deletes a volume

Found by an independent model-run test of b1461b5. 965defd has it too.

## Symptom

The whole cluster returned to an image, and a volume was created and written. `controller restore`, with a backup saved between the image
and the return, deleted that volume, and all nodes dropped its blocks.

## Cause

The rolled-back cluster issued its revisions and identifiers again. The backup had deleted another volume with the same identifier.

## Fix

A backup whose revision is not above the nodes' complete revision supplies only addresses. That alone leaves the same loss if the abandoned
history had more changes (`--higher-revision`), and revisions cannot tell that history from a successor. So a later backup is refused if it
deletes, lacks or redefines a volume that the nodes list, lists a deleted one, removes or replaces a node, or lacks a revocation.

## Cost

Without a rollback, the restore is also refused if such a change has reached no reachable node. `controller rebuild` works then, and the
change must be repeated.

## Test

`tests/bugs/recovery/restore_of_old_backup_deletes_volume.py`, also with `--higher-revision`. Both failed before the fix.
