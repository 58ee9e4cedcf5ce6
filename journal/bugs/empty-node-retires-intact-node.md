# Empty node retires intact node

Found by an independent model-run test of 965defd.

## Symptom

Empty controllers give an empty node an intact node's identity, and groups lose their majority.

## Cause

The empty controllers issued the first node's identifier and incarnation again, stored the empty node's log position under
them, and returned it to the intact node as its witness. The witness also survived the rebuild.

## Fix

A member is valid only in [its history](rebuild-after-rack-loss-drops-all-volumes.md), which the registration returns.
Controllers neither give nor take witnesses of another history, and drop those that they have received when a rebuild changes
theirs. A node with neither a map nor volumes registers again if the controllers' history is not its own. When a node joins a
history, it closes the connections that callers of another one opened earlier.

The first version kept such a node's old entries while it registered again. If they gave its real identifier to another empty
node, it took that one for its duplicate and exited at every start. It now discards them first.

## Cost

None.

## Test

`empty_nodes_rejoin_after_empty_controllers_gave_one_the_node_id_of_the_other`,
`tests/bugs/recovery/empty_node_retires_intact_node.py` and `gives_intact_node_no_witness_of_empty_node_that_received_its_member`.
