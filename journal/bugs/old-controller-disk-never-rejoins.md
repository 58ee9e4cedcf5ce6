# Old controller disk never rejoins

Found by an independent model-run test of 965defd.

## Symptom

A controller restored from an image never votes again.

## Cause

A controller that had once voted, and did not find its Raft identifier in the leader's membership, concluded that it was
removed. The same holds for an image from before a rebuild, or of a disk that was since replaced.

## Fix

The controller asks the leader, which first confirms its leadership and checks for a running duplicate. If the name belongs to
another identifier, the controller sets its database aside and joins as a learner. Without the check for a duplicate, two
copies would displace each other without end.

## Cost

None.

## Test

`tests/bugs/recovery/old_controller_disk_never_rejoins.py` and `rejoins_with_database_that_a_later_one_has_replaced`.
