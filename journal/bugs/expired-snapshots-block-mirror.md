# A mirror never catches up with rotated snapshots

Found by an independent model-run test.

## Symptom

A replica at its limit of snapshots or space failed every cycle, although the source had deleted enough snapshots.

## Cause

A cycle deleted only after a complete copy.

## Fix

The copies of deleted snapshots expire first (M4).

## Cost

See [the terms](../mirror-terms.md#cost). [The rules](../../docs/mirror-rules.md) define M1 to M7.

## Test

`deletes_copies_of_deleted_snapshots_before_it_copies` in `qblock-sim/tests/client/mirror/`.
