# The last groups of a lost node fit nowhere, although space is kept for them

Found by the simulator's `keeps_space_from_new_blocks_for_copies_of_node_within_grace_period`, with each of two ways to [replace a node earlier](full-cluster-waits-for-grace-period.md).

## Symptom

Six groups kept two members. Five nodes had 583 to 588 of 600 slots required, and the sixth had 546, and kept 36 for the missing copies.

## Cause

The kept space is spread in proportion to the free space. But a group moves as a whole, and never to one of its own members. The sixth node belonged to all remaining groups,
and no relocation may take kept space. A [large group](no-space-for-missing-copies.md#a-large-group) fails in the same way.

A node that coordinated replacements also could not relocate, because those took all its offers. It refused new blocks while other nodes had space.

## Fix

If all nodes together have the space, the sender offers such a group to one eligible node without a limit on its fill. That node refuses, keeps the group's size from new blocks,
and moves other groups into the kept space until the group fits. A node of 0.3.0 only refuses. A full node may make one offer beside its replacements.

The moves end, because each uses space below a write limit, and a node that frees space admits none. The receiver is chosen by its free space times a hash of the group.
So repeated offers go to the same node, and several groups proceed at once.

Assigning the kept space only to eligible nodes was rejected by reasoning: those are above their limits by then, and a large group still fits on none.

## Cost

Up to twice the size of such a group is copied. Those moves count as repair in the rates.

## Tests

That test, and `keeps_space_for_large_group_of_removed_node`, which was an expected failure. Without the additional offer, it ends with new blocks refused at 92.5% of the slots.
