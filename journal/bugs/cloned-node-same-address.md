# Cloned node same address

Found by an independent model-run test of 965defd.

## Symptom

Starting a clone of a node's machine ends the running node's incarnation. Two clones destroy majorities.

## State

Fixed. A node always probes for a duplicate before its first heartbeat. The cost is not measured, and no independent test has examined the fix.

## Test

`tests/bugs/access/cloned_node_same_address.py`.
