# Group rebuild ignores cached copies

Found by an independent model-run test of the operator's tools. 965defd has it too.

## Symptom

After the loss of all three members, `group rebuild` gave zeros for blocks whose latest version a running node had as a read copy.

## Cause

`ListCopies` lists only entries.

## Fix

The rebuild also calls `ListCachedCopies`, and treats those copies like surplus ones. The script passed 3 of 3 runs.

Cost: cached copies are indexed by volume, so each rebuilt group scans all of them on each node, in pages.

## Test

`tests/bugs/recovery/group_rebuild_ignores_cached_copies.py`.
