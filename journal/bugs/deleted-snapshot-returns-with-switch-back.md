# A deleted snapshot returns with the switch back

Found by a model-run test of the first mirror, and kept then because it errs toward keeping data.

## Symptom

A snapshot that was deleted after a switch stayed at the site that had created it, and the switch back copied it again.

## Cause

A mirror deleted only copies, because it could not tell a deleted original from one that was never copied.

## Fix

At the handover, the successor has every snapshot. The handover marks them, so the reverse mirror deletes them like copies (M2). A switch that an earlier release has made leaves no such marks.

## Cost

See [the terms](../mirror-terms.md#cost). [The rules](../../docs/mirror-rules.md) define M1 to M7.

## Test

`does_not_return_snapshot_that_was_deleted_after_switch` in `qblock-sim/tests/client/mirror/`.
