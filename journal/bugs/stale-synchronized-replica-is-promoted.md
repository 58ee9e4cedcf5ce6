# A replica stays synchronized after a cancelled switch

Found by an independent model-run test.

## Symptom

The source was promoted by force and written. The next cycle failed on the second site's quota, and the replica then accepted an unforced promotion without those writes.

## Cause

Only a complete copy changed the replica's role.

## Fix

A cycle first adopts the source's term, which needs no space (M4). A switch back cancels a switch without force. Until a cycle reaches it, the replica cannot know of a forced promotion; that command now says so, and both contents survive.

## Cost

See [the terms](../mirror-terms.md#cost). [The rules](../../docs/mirror-rules.md) define M1 to M7.

## Test

`ends_synchronization_after_forced_cancellation_although_copy_fails` in `qblock-sim/tests/client/mirror/`.
