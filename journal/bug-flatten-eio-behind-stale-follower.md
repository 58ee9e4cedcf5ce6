# Flatten eio behind stale follower

Found by an independent model-run test of 965defd.

## Symptom

After a flatten, a guest gets `EIO` although its gateway reaches every node.

## State

Open. No fix has been attempted.

## Test

`tests/bugs/backup/flatten_eio_behind_stale_follower.py`.
