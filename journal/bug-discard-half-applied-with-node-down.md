# Discard half applied with node down

Found by an independent model-run test of 965defd.

## Symptom

The same for a discard of 8 MiB with one node down.

## State

Open. No fix has been attempted.

## Test

`tests/bugs/pressure/discard_half_applied_with_node_down.py`.
