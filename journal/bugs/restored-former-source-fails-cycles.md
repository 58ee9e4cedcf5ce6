# A former source from the trash fails every cycle

Found by an independent model-run test of [the terms](../mirror-terms.md).

## Symptom

A site restored its handed-over volume from the trash, beside the volume to which it had switched back. Every cycle then failed for the restored one.

## Cause

Both volumes had a task, and both tasks found the same replica.

## Fix

Only the latest volume of a lineage is mirrored. An earlier one fails the cycle only if it is writable, or demoted without a handover.

## Cost

None is known.

## Test

`ignores_former_source_that_returns_from_trash` in `qblock-sim/tests/client/mirror/`.
