# A draining node never rejoins

Found by an independent model-run test of the operator's tools. 965defd has it too.

## Symptom

A node whose drain waited for a receiver got a new disk. It never caught up, so all its blocks kept two copies.

## Cause

The controllers permit such a rejoin, but list only active nodes as receivers, and a draining node refused every offer.

## Fix

The planner offers a draining node its own groups if no other node can take them, and the node accepts those. The script passed 3 of 3 runs.

Cost: such groups are copied again once a receiver exists.

## Test

`tests/bugs/recovery/draining_node_never_rejoins.py`.
