# A replica with lost blocks stays synchronized

Found by an independent model-run test.

## Symptom

After a loss at the second site, cycles succeeded without copying the damaged snapshots again. The replica was promoted without force, and the reverse mirror then overwrote the intact volume.

## Cause

A copy was matched by its snapshot ID alone, and a loss did not change the role.

## Fix

A loss ends the synchronization, and a damaged copy counts as missing (M6).

## Cost

See [the terms](../mirror-terms.md#cost). [The rules](../../docs/mirror-rules.md) define M1 to M7.

## Test

`copies_replica_snapshots_and_parent_again_after_loss_at_target` in `qblock-sim/tests/client/mirror/`.
