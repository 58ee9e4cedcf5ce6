# Expired signature blocks reads

Found by an independent model-run test of 965defd.

## Symptom

After certificate renewals, stored signatures expire, and a reachable majority gives `EIO`.

## State

Open. No fix has been attempted.

## Test

`tests/bugs/access/expired_signature_blocks_reads.py`.
