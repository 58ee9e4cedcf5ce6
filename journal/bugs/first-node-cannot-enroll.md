# First node cannot enroll

Found by an independent model-run test of 965defd.

## Symptom

The documented installation cannot be completed: no node can enroll in a new cluster. b706ca5 passes.

## State

Fixed. The authority enrolls nodes before the cluster map exists, if the leader knows every node in its `nodes.txt`. The cost is not measured, and no independent test has examined the fix.

## Test

`tests/bugs/access/first_node_cannot_enroll.py`.
