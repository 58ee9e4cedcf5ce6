# An unreadable witness table stops a gateway

Found by an independent model-run test of the data path. It is a regression of the [witness table](restored-node-votes-despite-gateway.md).

## Symptom and cause

A read error in `witness-table` made the gateway exit at its start, although it tolerates damaged rows and write errors.

## Fix

The gateway logs the error and uses the rows before it. Cost: it cannot present the other rows, as for a damaged file.

## Test

`tests/bugs/history/unreadable_witness_table_stops_gateway.py`, which failed before.

## Later

Gateways and controllers no longer store positions: see [certificates](../certificates.md).
