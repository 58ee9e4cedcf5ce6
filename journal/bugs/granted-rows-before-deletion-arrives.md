# A member uses its granted rows before it learns of a snapshot's deletion

## Cause

A tombstone that replaces a key of a lower layer [takes over that key's rows](overwrites-refused-with-node-down.md), so the two voters spend none of the third member's grant (R16).
That assumes that the third member drops the replaced key when it stores the tombstone. A listing brings it the catalog entry that permits the drop. A client's accept did not.

1. All record tables are full. A snapshot is deleted, and A and B learn of that before C.
2. A large discard stores its tombstones on A and B. C has no spare row, so it receives them with `Admission::Repair`, which may take granted rows.
3. A and B drop the replaced keys and release their claims. C keeps both keys of each block, so it has fewer free rows than it has granted.

In the run that found it, C had 14 free rows for 44 granted ones, 0.4 s after the deletion. That was an existing test, whose timing [a change of the position reports](../position-reports.md) had shifted.
No data was lost. Until its next heartbeat, C could lack the row for a vote that another member's failure makes necessary.

## Fix

Before such a key takes a granted row, the node merges the state of the group's other voters. They claimed their rows before the client sent that request, so their state has every deletion that they relied on.
It costs one round trip, only on a node without spare rows and for a block with a key in a lower layer. A revision in the accept would cost none, but needs a new method.

The test is `layer_space::keeps_granted_rows_on_member_that_has_not_learned_of_snapshot_deletion`.

## What remains

The node does not wait for a partner that it suspects, or for more than 1 s, because the write may need its vote. The rows can therefore still be short if the node
reaches no partner that knows of the deletion. That ends with its next heartbeat or digest comparison. `keeps_granted_rows_on_member_that_nobody_can_tell_*` is the expected failure.
