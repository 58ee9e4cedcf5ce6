# A slow disk blocks an absence floor

Found by an independent model-run test of the core.

## Symptom

A host with a node and a gateway failed, and another member's syncs took 1.4 s under load. The failed-over clone's read of an inherited block gave `EIO` after 72 s.
965defd passed at 1.4 s and failed at 2.6 s; the witness file had added a sync.

## Cause

A floor needs a partner's listing, which waits for that partner's syncs. The node cancelled it after half a call timeout, and each retry started again.

## Fix

The listing continues after the refusal and raises the floor, so a retry succeeds. The epochs are checked after the listing, as before.

Cost: a refused request's listing runs for up to one call timeout.

That left large volumes. Each page of 1,024 keys waited for the partner's whole log, which under load means up to two syncs. With syncs of 2 to 3.4 s, a volume of one block was read
in 8 to 30 s, so we first took the rest of the bug for gone. With 12 pages and syncs of 3 s, the read failed after 114 s.
A page of a volume's listing now waits only for the fence and for its own entries, as a read does.

## Test

`floors::raises_floor_although_partner_listing_ends_after_refusal` and `floors::reads_unwritten_block_of_large_volume_while_syncs_of_member_take_seconds` in the simulator. The original script passed 3 of 3 runs.
