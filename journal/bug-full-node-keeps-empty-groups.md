# Full node keeps empty groups

Found by an independent model-run test of 965defd.

## Symptom

One node without space makes half of all new writes fail in an empty cluster.

## State

Open. No fix has been attempted.

## Test

`tests/bugs/pressure/full_node_keeps_empty_groups.py`, `tests/bugs/pressure/full_node_keeps_empty_groups.py --quota`.
