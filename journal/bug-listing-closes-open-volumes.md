# Listing closes open volumes

Found by an independent model-run test of 965defd.

## Symptom

Listing or inspecting a restarted gateway's exports lets idle guests' volumes be deleted or reverted without `--force`.

## State

Open. No fix has been attempted.

## Test

`tests/bugs/clients/listing_closes_open_volumes.py`.
