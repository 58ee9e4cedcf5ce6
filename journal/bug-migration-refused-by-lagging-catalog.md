# A lagging catalog refuses a migration

Found by an independent model-run test of the clients.

## Symptom

The destination's first write gets `EPERM` if its gateway has missed the source's latest attach.

## Cause

A write is dated by the cached attach epoch, so it seems to precede that attach.

## State

Open, without an attempt. The gateway cannot tell it from a write that did precede the attach, which must fail.

## Test

`tests/bugs/clients/migration_refused_by_lagging_catalog.py`, an expected failure.
