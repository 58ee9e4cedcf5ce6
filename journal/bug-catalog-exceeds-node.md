# Catalog exceeds node

Found by an independent model-run test of 965defd.

## Symptom

After a leader change, the catalog outgrows a small node that is down, which then exits at every start.

## State

Open. No fix has been attempted.

## Test

`tests/bugs/transport/catalog_exceeds_node.py`.
