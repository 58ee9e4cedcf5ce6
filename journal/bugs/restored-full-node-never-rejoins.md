# Restored full node never rejoins

Found by an independent model-run test of the core. 965defd has the bug too.

## Symptom

A full node was restored from a cold image after guests had trimmed one volume and filled another. About a fifth of the blocks kept two copies for good.

## Cause

A catch-up pass ended at the first key without space, before the tombstones that would have freed it. Every attempt failed at the same key.

## Fix

A background pass that lacks space stops fetching, applies the remaining tombstones and drops, and then fails. The next attempt has the space.
Cost: such a pass lists the whole group.

## Test

`tests/bugs/pressure/restored_full_node_never_rejoins.py`.
