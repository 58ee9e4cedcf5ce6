# Slow dns blocks connections

Found by an independent model-run test of 965defd.

## Symptom

With the first name server down, or a name's first address filtered, no node can be reached.

## State

Open. No fix has been attempted.

## Test

`tests/bugs/access/slow_dns_blocks_connections.py`, `tests/bugs/access/first_address_unreachable.py`.
