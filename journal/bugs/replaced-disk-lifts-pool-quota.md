# A replaced disk lifts a pool's quota

Found by an independent model-run test of the core. 965defd has it too.

## Symptom

While one of three nodes caught up with an empty disk, a full pool of 40 MiB accepted every write and grew to 52 MiB.
A node that had been down while the pool filled had the same effect.

## Cause

The leader, and gateways without one, divided the reported bytes by all groups of the reporting nodes, including those not yet restored.

## Fix

Both use `PoolUsage::estimate_bytes`, which treats a node that is catching up like a silent one. That is a node which abstains in a group,
has not compared its copies since an absence, or has a repair backlog above a twentieth of its copies.

If such nodes have most of the groups, as after a restart of the cluster, all reports count. Omitting them could then refuse writes
far below the quota because of a small sample, or leave no measurement at all.

[A sum over replica sets](down-node-fills-pool.md) has since replaced this extrapolation.

## Test

`tests/bugs/history/replaced_disk_lifts_pool_quota.py`, with and without `--missed-writes`.

## Cost

Usage is an extrapolation during a catch-up, as it already was while a node is down. `PoolUsage` has one more field.
