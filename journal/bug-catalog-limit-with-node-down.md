# Catalog limit with a node down

Found by an independent model-run test of the [fix for full nodes](bug-journal-snapshot-stops-full-nodes.md), which caused it.

## Symptom

With one node of 128 MiB stopped, snapshots were refused at a catalog of 1.9 MiB instead of the documented 8 MiB. The error advises
deleting volumes or adding space, not starting the node.

## Cause

`check_state_size` keeps the last allocated size that a node reported, which only a running node raises. A new leader uses a share of
the quota for the same node. By reading the code, nodes of 256 GiB or more are unaffected.

## State

Open.

## Suggested fix

Limit a node that is down by its quota, as for one without a report.

## Test

`tests/bugs/transport/catalog_limit_with_node_down.py`, an expected failure.
