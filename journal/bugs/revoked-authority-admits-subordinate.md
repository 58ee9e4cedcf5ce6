# NBD TLS admitted clients below a revoked authority

Found by an independent model-run test of the NBD clients.

## Symptom and cause

Each unrevoked certificate in `ca-cert.pem` became a trust anchor, even if a list had revoked its issuer.

## Fix

A certificate in that file counts as revoked if its issuer appears there only with revoked certificates. It has no cost.

## Test

`tests/bugs/clients/revoked_authority_admits_subordinate.py`, which failed before the fix.
