# A down or restarted node changes a pool's usage

Found by an independent model-run test of the core. 965defd has the first symptom too.

## Symptom

With one of six nodes down, a pool with 90 of 100 MiB reported 108 and refused new blocks, and a full one reported 78 of 90 and accepted them.
A rolling restart gave `ENOSPC` too, which was a regression of [omitting nodes that catch up](replaced-disk-lifts-pool-quota.md).

## Cause

The estimate multiplied the reporting nodes' bytes per group by the number of groups. Rebalancing moves only nonempty groups, so one node had 475 groups and another 34, with equal bytes.

## Fix

A node that stores a pool also reports its slots for each replica set. Each set counts once, divided among its reporting members; those that are catching up count only
if all are, or if their slots are within 1% of their partners', as after a short restart. Copies of a joining node do not count. Only groups without any reporting member are still extrapolated, and a new leader awaits the first reports for up to 2 s.

Rejected by reasoning: a silent node's last report, which a new leader and gateways lack; and weights that nodes compute from their own maps, which lag the leader's by a heartbeat.

## Cost

Up to 11 bytes per heartbeat for each of the node's replica sets, about 3 KiB at 600 nodes; this was computed, not measured.

## Beside other data

The store first counted slots per group and per volume, not per pair. While a node was down, joining or far behind, a pool's part of each set was therefore assumed to be its part of the node.
That is exact only for three nodes, or for a pool that holds all data. The options were compared by reasoning:

| Option | Verdict |
| --- | --- |
| The leader remembers the difference between its estimates with and without the node | A new leader and gateways lack it, and it misses what is written meanwhile |
| A counter for each volume and group | Up to one per stripe, and each report would visit them all |
| Sections only for the sets with a member that is down | The node's map lags the leader's, and does not show a member that catches up |
| **A counter for each pool and group, and a section for each pool** | Chosen |

A volume without a pool updates no counter. One that changes its pool, and each one after a start, is recounted in the background, during which its pool's shares are approximate.
The sections follow the former list in the same field, so no method changed. They add about 250 bytes per pool to a heartbeat (computed for 24 replica sets).

## Test

`pools::measures_exact_usage_*` in the simulator, `pool_slots` in the store, and the unit test in `inspect/pool_usage.rs`, which replaces those of the extrapolation.
The tester's three runs on real processes passed with the fix, and reported 90 MiB where they print it.

## A group that has just moved

The rolling restart's test later measured 5,592,405 bytes for 5,242,880, during a rebalancing move. That looked like an extrapolation, but the excess is exactly a third of the moved stripe.
The heartbeats showed that the joining node had reported the group under its new replica set, and 350 ms passed before the leaving node's next report. Four nodes counted a third each.

In a cluster with pools, a node now sends its heartbeat as soon as one of its groups has other members or is released. The error lasts for the spread of those four messages instead of up to a heartbeat interval.
Rejected by reasoning: no measurement after a move, which would stop all of them in a large cluster.
