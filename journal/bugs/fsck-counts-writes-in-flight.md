# fsck counts writes in flight

Found by an independent model-run test of the data path. It was a regression of [counting pending records](unforced-remove-loses-last-copy.md).
**The fix below is [undone](fsck-ignores-unmarked-write.md),** because it hid acknowledged writes.

## Symptom and cause

With one node down and another's syncs at 0.6 or 1.5 s, `fsck` under write load reported up to 38 blocks below quorum, and none after the load.
A pending record on one member counted as committed, because the absent member may have voted for it. The second member got only 2 s to accept it.

## Attempt

Checking such a record again for another 20 s still gave findings in 11 of 13 runs, so it was undone. The sampled records were still pending on one member,
and most had been prepared again by a resolution. So a write can stay in flight for over 20 s under this load.

## Fix

A write with two votes is now acknowledged only after [both voters have its commit mark](forced-removal-gives-up-acknowledged-write.md), so an unmarked record on one
member is a write in flight. `fsck` counts it only if its payload is damaged or missing, and otherwise checks the block's previous version.

An earlier release's writer can have left an acknowledged write in that state. The two reachable members resolve it, and `fsck` counts it from then on.
The check before `node remove`, which is irreversible, still counts every pending record.

## Test

`admin::counts_write_in_flight_as_below_quorum_only_for_removal_of_absent_member` in the simulator. It replaces the script that showed the bug,
which depended on timing, took 50 s and passed 7 of 7 runs with the fix.
