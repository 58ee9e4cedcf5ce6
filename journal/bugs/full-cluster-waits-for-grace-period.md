# A full cluster keeps a lost machine's blocks at two copies for five minutes

Found by an independent model-run test with 608 nodes, in which the third copies took eight minutes.

## Symptom

One of 24 hosts on loopback stopped at 72% of the quotas. The others kept space for its copies and refused new blocks at 90.3%, but 265 groups with data
still lacked a member 50 s later. With 608 nodes, 2,542 groups lacked one for two minutes, and 742 still did after the guests had trimmed 30% and filled the space again.

## Cause

Within the grace period, only a full node replaced a member, and only like a relocation: it had to leave the space that was kept for exactly those copies (R18).
It stopped when its guests did. Relocations could also take all four joins of a receiver.

## Options

| Option | Verdict |
| --- | --- |
| Early replacements take the kept slots | Tried first. Both survivors offer the same groups, only while they are full, and without the replacements' rate and priority. It also left [groups that fit nowhere](last-groups-fit-nowhere.md) |
| Each node ends the grace period when it finds the cluster full | A node knows only its own part of the kept space, so the two survivors disagree (reasoning) |
| **The leader ends it** | Chosen. It has the totals, the decision lasts until the node returns, and nodes of 0.3.0 follow it |

## Fix

The leader [shortens the grace period](../../docs/replica-sets.md#replacement-in-a-full-cluster) of a node whose receivers have been full since it went down.
Relocations no longer count against a receiver's joins for replacements.

## Cost

A restart without a maintenance hold in a cluster above 94.6% can move the node's groups. If its copies fit nowhere, new blocks are refused after one minute instead of five.

## Tests

`replaces_down_node_of_full_cluster_within_grace_period_in_space_kept_for_it`, `replaces_node_of_full_cluster_within_two_minutes_if_trims_free_space_later`
and `admits_replacement_while_relocations_take_all_joins` in the simulator's membership tests.
