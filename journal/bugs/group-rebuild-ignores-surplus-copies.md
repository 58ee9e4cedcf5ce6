# Group rebuild ignores surplus copies

Found by an independent model-run test of 965defd.

## Symptom

`group rebuild` returns zeros although a running node has every block.

## Cause

Only the members' nodes were asked, and the joining node dropped its own surplus copies.

## Fix

Every node that was not removed must answer. Beside an intact
member, a key that no member's disk lists stays absent, because its tombstone may have been purged.

The script passed 3 of 3 runs. Cost: one listing for each node and rebuilt group, and the rebuild waits
for every node.

## Test

`tests/bugs/recovery/group_rebuild_ignores_surplus_copies.py`.
