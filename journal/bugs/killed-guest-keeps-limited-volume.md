# A killed guest keeps a rate-limited volume

Found by an independent model-run test of the clients.

## Symptom

The guest's replacement got `EPERM` for 29 s.

## Cause

Its abandoned writes waited for the volume's limit before they failed, and kept it open.

## Fix

They skip the limit.

An independent model-run test of the connectors then showed the same with queued reads. An abandoned read or large discard that waits on a
limited volume now fails; running it would let a client that closes only its sending side exceed the limit. The first waiting request checks
for abandonment every 250 ms, because one large request can delay it for minutes.

## Cost

A client that closes its sending side without `NBD_CMD_DISC` gets errors for its queued reads of a limited volume.

## Test

`tests/bugs/clients/killed_guest_keeps_limited_volume.py` and `killed_reader_keeps_limited_volume.py`.
