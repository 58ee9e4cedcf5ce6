# Block status waits for another group

Found by an independent model-run test of 1c94b33. Open; no fix was attempted, and the cause comes from reading the code.

## Symptom

128 block status requests for a group without a majority delayed another volume's block status by 31.5 s. 965defd has no delay.

## Cause

`ListingLimit` is one queue for each gateway thread, and passes 8 stalled listings every 2 s.

## Test

`tests/bugs/history/block_status_waits_for_other_group.py`, an expected failure.
