# A killed guest keeps a rate-limited volume

Found by an independent model-run test of the clients.

## Symptom

The guest's replacement got `EPERM` for 29 s.

## Cause

Its abandoned writes waited for the volume's limit before they failed, and kept it open.

## Fix

They skip the limit.

## Cost

None.

## Test

`tests/bugs/clients/killed_guest_keeps_limited_volume.py`.
