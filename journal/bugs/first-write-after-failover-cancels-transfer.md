# A replacement's first write cancels its own transfer

Found by an independent model-run test of the NBD clients. No release has it.

## Symptom

A gateway was killed, and the replacement guest opened the volume elsewhere. After `volume transfer` it wrote, and the destination got `EPERM`.

## Cause

The dead writer was marked as the source. The attachment that displaced it counted as a failover during the migration.

## Fix

The command records which sessions are absent. If all sources were absent then and still are, a writer that had the volume open before the command becomes the source.
A connection that is newer than the command still cancels the transfer.

## Cost and limits

One more flag in each record, and one more commit for a transfer with absent sessions.

## Test

`tests/bugs/clients/first_write_after_failover_cancels_transfer.py`.
