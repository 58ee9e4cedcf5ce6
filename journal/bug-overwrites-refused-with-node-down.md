# Overwrites refused with node down

Found by an independent model-run test of 965defd.

## Symptom

With one node down, overwrites after a snapshot's deletion get `ENOSPC` at 84% full.

## State

Open. No fix has been attempted.

## Test

`tests/bugs/pressure/overwrites_refused_with_node_down.py`.
