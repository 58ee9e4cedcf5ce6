# Store of other node votes

Found by an independent model-run test of 965defd.

## Symptom

A node votes with another node's store files.

## State

Fixed. A node refuses a store whose member has another name than its certificate. The cost is not measured, and no independent test has examined the fix.

## Test

`tests/bugs/disks/store_of_other_node_votes.py`.
