# Blocked log stops gateway

Found by an independent model-run test of 965defd.

## Symptom

A blocked standard error hangs a gateway's volumes and its shutdown.

## State

Open. No fix has been attempted.

## Test

`tests/bugs/reports/blocked_log_stops_gateway.py`.
