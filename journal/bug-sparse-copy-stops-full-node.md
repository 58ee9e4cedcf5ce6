# Sparse copy stops full node

Found by an independent model-run test of 965defd.

## Symptom

A sparsely copied node exits on a full filesystem, and cannot start.

## State

Open. No fix has been attempted.

## Test

`tests/bugs/disks/sparse_copy_stops_full_node.py`.
