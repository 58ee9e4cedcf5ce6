# A reader on a third gateway cancels a transfer

Found by an independent model-run test of the clients. No release has it.

## Symptom

A guest that had not yet written migrated while a third gateway had a reader. After the guest's first write on the source, the destination got `EPERM`.
A later transfer to the reader's gateway was taken for a withdrawal.

## Cause

Without a writer, every reader counts as a possible source. Displacing any of them counted as a failover.

## Fix

The attachment of one possible source cancels the transfer only if it displaces a silent one. A transfer is a withdrawal only if it names the writer or the only possible source.
Otherwise it replaces the permission, which also ends the earlier one.

## Limit

A reader whose gateway has failed also cancelled the transfer, until [a later fix](absent-reader-displaces-destination.md).
After that fix, one fuzzed schedule still gave the migrated guest `EPERM` while the reader's gateway was paused. It was not repeated or diagnosed.

## Test

`tests/bugs/clients/third_reader_cancels_transfer.py`, also with `--restart` and `--withdrawal`.
