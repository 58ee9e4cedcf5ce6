# A later node undoes a restore of the whole cluster

Open. Found by an independent model-run test of the operator's tools.

## Symptom

The stopped cluster returned to a backup, and a node that was added after it started with its own disk. `status` advised `controller rebuild`, which deleted a
restored volume again. The backup still had it.

In another test, the restored cluster was used again, and one member then returned to an image from the abandoned period. Its higher witnesses retired both intact partners, and
`group rebuild` took its higher versions for 128 of 128 blocks.

## Cause

A restore copies files and removes the witnesses, so no process can tell that it took place. The later node looks like the only survivor of an accidental rollback, whose
catalog is the right one.

## Attempts

None was built. The rebuild could refuse a node that no other node's map lists. But a later node that the backup does list, or one that shares groups with restored nodes, would
still pass on its catalog. A fix needs a command that starts a new history in the restored cluster. The procedure now says to erase such disks and images.

## Test

`tests/bugs/recovery/later_node_undoes_cluster_restore.py` and `abandoned_image_retires_intact_nodes.py` are expected to fail.

## Review

An independent model-run review upheld that no process can detect a restore by itself. A command that starts a new history would fix it, so this loss is open without an
attempt.
