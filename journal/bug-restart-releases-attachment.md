# Restart releases attachment

Found by an independent model-run test of 965defd.

## Symptom

A SIGTERM restart hands the volume to a stale guest on another gateway.

## State

Open. No fix has been attempted.

## Test

`tests/bugs/clients/restart_releases_attachment.py`.
