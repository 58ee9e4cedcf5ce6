# Block status waits for another group

Found by an independent model-run test of 1c94b33.

## Symptom

128 block status requests for a group without a majority delayed another volume's block status by 31.5 s. 965defd has no delay.

## Cause

`ListingLimit` is one queue for each gateway thread, and passes 8 stalled listings every 2 s.

## Fix

A listing leaves the limit after 5 ms if a group in its range, or in an ancestor's, lacks two voters that are not suspected. The delay fell to below 0.1 s.
A queue per volume was rejected, because it would still delay the same volume's other groups.

Cost: such listings are limited only in their rate. Paused nodes are suspected after about 5 s, so the first listings can still wait that long.

## Test

`tests/bugs/history/block_status_waits_for_other_group.py`.
