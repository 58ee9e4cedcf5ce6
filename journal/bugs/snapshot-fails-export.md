# A snapshot fails the export of an idle volume

Found by an independent model-run test of the mirror.

## Symptom and cause

An export that outlasted the period of a schedule or mirror failed at its last block. It compared the attach epoch to detect a writer, and a snapshot raises that too.

## Fix

It compares `writer_epoch` and `revert_revision`, which change only with a new writer, a revert, a receive or a deletion.

## Test

`image::exports_idle_volume_across_snapshots_but_not_across_revert` on real processes.
