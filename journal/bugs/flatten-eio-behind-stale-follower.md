# Flatten EIO behind stale follower

Found by an independent model-run test of 965defd.

## Symptom

After a flatten and the deletion of the former parent, a guest got `EIO` although its gateway reached every node.

## Cause

A node's refusal carried the deletion without the flatten. The gateway then refreshed its catalog from a follower that was cut off with it, and took the missing parent as final.

## Fix

A deleted ancestor proves that a flatten has ended. The gateway asks the nodes too, and repeats that until the quorum timeout. It costs nothing otherwise.

## Test

`tests/bugs/backup/flatten_eio_behind_stale_follower.py`. It forces the deletion, which is otherwise refused while a gateway is silent.
