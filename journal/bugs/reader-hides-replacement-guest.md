# A reader hides a replacement guest

Found by an independent model-run test of the NBD clients. 0.2.0 has it too.

## Symptom

A migrated guest hung before its first write, and was replaced on the source, where a reader had the volume open. It then took the volume from its replacement.

## Cause

The controllers knew only whether a session's record preceded the permission, and the reader kept that record.

## Fix

A permission issues a revision. The [first write of a new handle](failover-skips-new-attachment.md) reports the revision of its open, and cancels an earlier transfer.
A handle from before the permission no longer displaces a destination that opened the volume after it. The record of an ended client no longer continues a transfer.

## Cost

A handle that was opened without a leader counts as a later one. So does a source's additional connection; the transfer must then be repeated.

## Test

`tests/bugs/clients/reader_hides_replacement_guest.py`, and `cancels_transfer_only_for_writer_that_opened_volume_after_permission` in `qblock-sim`.
