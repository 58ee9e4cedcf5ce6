# Absence floors stall a replacement

Found by an independent model-run test at the default group count.

## Symptom

With [exhausted floors](floors-exhausted-by-many-volumes.md), the dead node's replacement stalled, and nodes of 256 MiB used up to 3.3 GB of memory. Only that replacement could end the unclean marks, and with them the floors.

## Cause

A joining node refused every group with floors until it had merged its own. It also fetched and stored a floor for each volume in each joined group, so faster merges alone would not have sufficed.

## Fix

A joining node [stores no floor that both remaining members' fences have reached](../floors-in-batches.md#joins), and reads the floors of a whole batch in one request.

Cost: one more round trip per pass while a batch has floors. A read in a joined group whose third member is silent raises the joined node's floor first.

## Test

In the simulator, `floors::replaces_member_without_storing_or_listing_floors_of_each_group` and `change::joining_node_takes_only_fence_if_both_members_report_it`.

The original script passes with a debug build on an overloaded machine. The replacement of 32,768 groups ended about 20 s after the load, and the largest node took 222 MiB.
