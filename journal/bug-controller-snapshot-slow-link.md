# Controller snapshot slow link

Found by an independent model-run test of 965defd.

## Symptom

An empty controller never rejoins over a slow link, because each transfer of the Raft snapshot is aborted.

## State

Open. No fix has been attempted.

## Test

`tests/bugs/transport/controller_snapshot_slow_link.py`.
