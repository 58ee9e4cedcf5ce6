# One node keeps the free space of a shared filesystem

Found by a model-run review of the journal of 965defd. Open.

## Symptom

Three nodes share a filesystem that is smaller than their quotas. One has a file of 68 MiB without data, and a write of 12 MiB gets `ENOSPC` for good.
The XFS test [had shown this](../intermittent-failures.md#three-quotas-on-a-smaller-filesystem) in 2 of 42 runs, and was given a larger filesystem.

## Cause

Each node counts all of the filesystem's free space. It grows its file for a reservation, and keeps that length if the write is then refused or abandoned.

## Options considered

Neither was implemented.

- Truncate unused slots on a full filesystem. The node has granted rows and kept space for missing copies against that capacity, and any program could then take it.
- Divide the free space among the nodes. A node does not know which others use its filesystem.

## Test

`tests/bugs/disks/node_keeps_shared_free_space.py` is an expected failure. It lets one node grow first, instead of waiting for that race.
