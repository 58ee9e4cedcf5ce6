# An unreported writer survives a failover

Found by an independent model-run test of the clients.

## Symptom

A guest that had started without the controllers, under a retained attachment, overwrote its replacement's data.

## Cause

The replacement's open fenced the holder, which had no open record, so the following attach displaced nobody.

## Fix

Such a fence first gives the holder a `Displaced` record.

## Cost

If a gateway dies within 30 s of a close and is fenced, a revert or the reuse of the name locks it.

## Test

`tests/bugs/clients/unreported_writer_survives_failover.py`.
