# Catalog limit with a node down

Found by an independent model-run test of the [fix for full nodes](journal-snapshot-stops-full-nodes.md), which caused it.

## Symptom

With one node of 128 MiB stopped, snapshots were refused at a catalog of 1.9 MiB instead of the documented 8 MiB. The error advises
deleting volumes or adding space, not starting the node.

## Cause

`check_state_size` kept the last allocated size that a node reported, which only a running node raises. A new leader uses a share of
the quota for the same node. By reading the code, nodes of 256 GiB or more are unaffected.

## Fix

A node's report limits the catalog only while the node is up. Otherwise its quota does, as for a node without a report.

## Test

`catalog::creates_volume_beyond_last_reported_state_limit_of_down_member` in `crates/qblock-controller/tests/controller/`;
`tests/bugs/transport/catalog_limit_with_node_down.py`.

## Cost

The catalog can outgrow the space that a stopped node has allocated. If that node returns on a full filesystem, it may have to wait for
space, as it already did after a leader change.
