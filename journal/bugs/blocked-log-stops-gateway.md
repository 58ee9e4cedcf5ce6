# Blocked log stops gateway

Found by an independent model-run test of 965defd.

## Symptom

A blocked standard error hangs a gateway's volumes and its shutdown.

## Cause and fix

Every thread wrote its log lines to standard error itself. They now go through a queue of 8,192 lines to one thread. Cost: lines
are dropped while that queue is full, and a killed process can lose its last ones.

## Test

`tests/bugs/reports/blocked_log_stops_gateway.py`.
