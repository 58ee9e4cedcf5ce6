# Absence floors are exhausted by many volumes

Found by an independent model-run test at the default group count.

## Symptom

One of six nodes was down, and a gateway crashed. 1,000 guests that read unwritten blocks, or 100 that trimmed them, then got `EIO` in groups with a majority.

## Cause

A node refused a floor once it had 32,768. A merge freed only one volume's floors, and took two requests for each of the node's 32,768 groups.
A merge could also be impossible, if its set of excluded groups [did not fit](stalls-and-resource-limits.md#more-sets-of-excluded-groups-than-fit).

## Fix

[Merges run in batches, always fit, and serve the requests that find no space](../floors-in-batches.md). No node refuses a floor for space.

Cost: a new method, which needs cluster version 5. One page of its listing takes the partner's thread for up to 8,192 entries.

## Test

In the simulator, `floors::merges_volume_of_read_that_finds_no_space_for_its_floor`, `merges_floors_with_fewer_listings_than_groups` and the former expected failure
`reads_groups_with_majority_after_more_outages_than_excluded_sets_fit`. On real processes, `tests/bugs/floors/absence_floors_exhausted_by_many_volumes.py`.

The original script passes with a debug build on an overloaded machine. Its longest read took 4 s, and its longest trim of 1 GiB 8 s.
