# Removed nodes are not informed

Found by an independent model-run test of the [fix for removed nodes](bug-removed-nodes-serve-old-data.md).

## Symptom

With the controllers down, two removed nodes served old data although running nodes knew of the removal and could reach them.

## Cause

Only the eight nodes with the next identifiers call a removed node, and they can share a host or rack. A node that 0.2.0 or 0.1.0
removed has the liveness `Dead`, so no node calls it.

## State

Open.

## Suggested fix

Select the calling nodes per rack, or let every node call. At the upgrade, treat every removed node as `may_return_unaware`.

## Test

`tests/bugs/recovery/removed_nodes_not_informed.py`, also with `--upgrade`. Both are expected failures.
