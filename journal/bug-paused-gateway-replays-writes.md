# Paused gateway replays writes

Found by an independent model-run test of 965defd.

## Symptom

A paused or partitioned gateway returns after its guest has run elsewhere, attaches again, and replays its queue over acknowledged data: 192 to 288 of 512 blocks.

## State

Open. No fix has been attempted.

## Test

`tests/bugs/clients/paused_gateway_replays_writes.py`, `tests/bugs/clients/fenced_gateway_replays_writes.py`.
