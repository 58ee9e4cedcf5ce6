# A full pool accepts new blocks while most nodes repair

Found by an independent model-run test of earlier fixes.

## Symptom and cause

Once most nodes are catching up, `estimate_bytes` uses their low reports although another node's is exact. A full pool accepted 10 of 10 writes.

## Fix

Open; none was attempted. The estimate could be the higher of those with and without these nodes.

## Test

`tests/bugs/history/two_repairing_nodes_lift_pool_quota.py`, an expected failure.
