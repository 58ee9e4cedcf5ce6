# A full pool accepts new blocks while most nodes repair

Found by an independent model-run test of earlier fixes.

## Symptom and cause

Once most nodes are catching up, `estimate_bytes` used their low reports although another node's was exact. A full pool accepted 10 of 10 writes.

## Fix

The estimate is then the higher of those with and without these nodes, if the current nodes have a sixth of all replicas, or 256 MiB of the pool.

Taking the higher one always was rejected by reasoning. After a restart of 600 nodes, one stripe on the first current node would count as 200 MiB,
and a small pool would refuse writes far below its quota. So a pool with less data can still exceed its quota while five sixths of the nodes catch up.

## Test

`tests/bugs/history/two_repairing_nodes_lift_pool_quota.py`, and the unit tests of `estimate_bytes`. One of those had expected the low mean, and now expects the exact size.
