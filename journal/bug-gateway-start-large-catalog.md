# Gateway start large catalog

Found by an independent model-run test of 965defd.

## Symptom

With a large catalog, a restarted gateway on a link of 100 Mbit/s never serves its volumes.

## State

Open. No fix has been attempted.

## Test

`tests/bugs/transport/gateway_start_large_catalog.py`.
