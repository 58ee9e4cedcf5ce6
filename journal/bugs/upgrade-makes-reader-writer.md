# The upgrade from 0.2.0 makes a reader's gateway the writer

Found by an independent model-run test of the NBD clients. It was a regression of [the protection of an unknown idle writer](upgrade-forgets-writer.md).

## Symptom

An imported volume had a reader on one gateway during the upgrade. Its first guest, on another gateway, got `EPERM`, also after the reader had ended.

## Cause

If the log lacks a volume's last attachment, the only gateway with a record counts as the writer. An import's attachment was left out of that evidence.

## Fix

`FinishUpgrade` also carries the volumes whose latest attachment is an import's. No gateway has written those, so no writer is inferred.

## What remains

If the last attachment precedes the leader's snapshot, a reader and an idle writer have equal records. The gateway still counts as the writer, because the alternative
admits a stale guest. A guest on another gateway then needs `volume transfer`, or `volume unlock` once the reader has stopped.

A later model-run test found the same for a volume that has a snapshot but was never written, because a snapshot raises `attach_epoch` without an `Attach`. No case in CI shows that.

## Test

`infers_no_writer_after_upgrade_if_last_attachment_belongs_to_import` in `qblock-controller`.
`excludes_other_writers_after_upgrade_for_only_gateway_if_log_lacks_writer` covers what remains.
