# Rust reader takes attachment

Found by an independent model-run test of 965defd.

## Symptom

A Rust client that only reads takes the attachment.

## State

Open. No fix has been attempted.

## Test

`tests/bugs/clients/rust_reader_takes_attachment.py`.
