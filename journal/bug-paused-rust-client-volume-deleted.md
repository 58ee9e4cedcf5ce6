# Paused rust client volume deleted

Found by an independent model-run test of 965defd.

## Symptom

An open volume is deleted without `--force`: a paused Rust client, an open snapshot, or a gateway without controllers.

## State

Open. No fix has been attempted.

## Test

`tests/bugs/clients/paused_rust_client_volume_deleted.py`, `tests/bugs/clients/open_volume_deleted.py`.
