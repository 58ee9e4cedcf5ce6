# A resync deletes the only copies of later snapshots

Found by an independent model-run test.

## Symptom

The source's cluster was restored from a backup. After the advised `mirror resync`, the next cycle deleted all snapshots since that backup.

## Cause

Every snapshot that the source lacked counted as deleted.

## Fix

A restore starts a branch (M1). The adoption after a resync or across branches keeps the snapshots that the source lacks (M4), until someone deletes them.

## Cost

See [the terms](../mirror-terms.md#cost). [The rules](../../docs/mirror-rules.md) define M1 to M7.

## Test

`tests/bugs/mirror/resync_after_source_restore_deletes_snapshots.py`.
