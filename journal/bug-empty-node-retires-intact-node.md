# Empty node retires intact node

Found by an independent model-run test of 965defd.

## Symptom

Empty controllers give an empty node an intact node's identity, and groups lose their majority.

## State

Open. No fix has been attempted.

## Test

`tests/bugs/recovery/empty_node_retires_intact_node.py`.
