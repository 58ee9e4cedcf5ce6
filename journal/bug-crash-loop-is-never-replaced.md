# Crash loop is never replaced

Found by an independent model-run test of 965defd.

## Symptom

A node in a crash loop is never replaced; one with packet loss keeps its groups and delays writes by seconds.

## State

Open. No fix has been attempted.

## Test

`tests/bugs/reports/crash_loop_is_never_replaced.py`, `tests/bugs/reports/lossy_node_keeps_its_groups.py`.
