# Authority binds loopback

Found by an independent model-run test of 965defd.

## Symptom

With Debian's default hosts file, the authority listens only on loopback.

## State

Open. No fix has been attempted.

## Test

`tests/bugs/access/authority_binds_loopback.py`.
