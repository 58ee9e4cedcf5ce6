# A full pool accepts new blocks while most nodes repair

Found by an independent model-run test of earlier fixes.

## Symptom and cause

Once most nodes are catching up, `estimate_bytes` used their low reports although another node's was exact. A full pool accepted 10 of 10 writes.

## Fix

A first fix took the higher of the estimates with and without these nodes, if the current nodes were a large enough sample.
It was replaced by [a sum over replica sets](down-node-fills-pool.md), in which one current member gives a set's size.

## Test

`tests/bugs/history/two_repairing_nodes_lift_pool_quota.py`.
