# The number of groups

## Problem

`cluster init` gave 64 groups to each initial node, and the count never changes. A pilot of six nodes got 512. At 600 nodes,
each would hold two or three groups, and the space beside its last whole group would be unusable: 15%. Nothing said so.

## The default

A cluster on separate machines now gets at least 65,536 groups. At 1,000 nodes that is 197 per node, of 20 GB each, so one
group is half a percent of a node. The trial cluster keeps the small count. The status names the group count once a node has
fewer than 32, where a group exceeds the 3% that the write limit leaves free.

The cost falls on the pilot, whose six nodes each hold half of all groups. One run of each, with six nodes of 2 GiB on a busy
32-core machine. The data is one block in each of 30,000 stripes. CPU time is over 20 idle seconds, in percent of one core.

| | 512 groups | 65,536 groups |
| --- | --- | --- |
| Time until the cluster serves | 2.4 s | 2.4 s |
| Node, empty | 0.06%, 32 MiB | 0.05%, 39 MiB |
| Node, with data | 0.06%, 39 MiB | 0.25%, 67 MiB |
| Controller | 0.5%, 33 MiB | 0.6%, 50 MiB |
| Gateway with eight threads, each with its own map | 0.2%, 115 MiB | 0.2%, 256 MiB |
| Drain of a node with 0.9 GB | 3.6 s | 49 s |

A drain costs 1.5 ms per group, which only shows on a nearly empty node: a full one has 120 MB in each. We guessed that the
4,096 offers of 16 groups were the cost. With up to 256 groups per offer the drain took 82 s, on a busier machine, so that
change was taken back.

## The cost of a group in a change

That guess was right, and its test was spoiled by three costs that grew with the batch. A profile and a trace of each join found them:

| Cost | Change |
| --- | --- |
| A join granted rows after each group, and each grant counted all offered groups: quadratic in the batch | Once for each source |
| Each group compared digests with both sources in both passes, after a sync of the log | One comparison for the batch |
| Each group listed its unsettled entries. The source scanned those of all groups, and every reply carried the same map update, whose decoding led the profile. In the last pass each request was also refused once, because the source lacked the new epoch | `FindSettledGroups` names the groups that have nothing to list |

A batch now has up to a 128th of a node's groups, between 16 and 256. The planner also no longer builds a set of all groups for every plan.
An empty group needs no request of its own, and one with data needs two listings besides its blocks.

| Drain of one of six nodes, with 0.5 GB, on tmpfs; single runs | Seconds | CPU seconds of the three controllers; of a receiver, with the fill |
| --- | --- | --- |
| Before, at a load of about 100 | 82 | 23; 9.3 |
| Grants and digests for each batch, and 256 groups | 24 to 54 | 5.3; 6.5 |
| And `FindSettledGroups` | 24 | 5.2; 3.8 |
| 512 groups, for comparison | 3.7 | 1.5; 2.0 |

Under that load, 9 to 24 batches of each run were postponed because a remaining member seemed slow (R7), which we take to dominate the time. On 20 cores of its own the
last build took 5.4 s. The earlier builds were not run there.

## How groups would split

This is a design, and was not built. A stripe's group is its hash modulo the count. Doubling the count sends each stripe of
group `g` to `g` or to `g + count`, so both halves can start on the same members, and no payload moves.

1. The map gets a split pointer, as in linear hashing: groups below it use the doubled count. It advances in batches.
2. The controllers split a group that has no change in progress. Both halves get the next epoch (R6), so no request that was
   routed by the old map is served, and no quorum mixes the two.
3. A node stores the entries before it votes in either half, and copies the group's absence floors to both. Fences are per
   volume, and row grants and pending limits per partner, so they are unaffected.
4. Rows and log entries name keys, not groups, so the disk changes only in the superblock's count. The in-memory index is per
   group, and must be divided in steps of a millisecond while both halves answer from the old one. That is the hard part,
   together with the digests, which must be summed again.
5. Ordinary rebalancing then moves the halves apart.

Every message that carries a group count or computes a group would take the pointer too, and the simulator would have to
split groups during changes, purges and rollbacks. Merging is not needed.
