# Group rebuild with a survivor ignores cached copies

Found by an independent model-run test of 1c94b33. Open; no fix was attempted, and the cause comes from reading the code.

## Symptom

One member missed new blocks, and the other two lost their disks. `group rebuild` gave zeros although a running node had read copies.

## Cause

A key that the survivor lacks counts as purged. Only [a joining node](bug-group-rebuild-ignores-joining-node.md) can show that no purge followed its copy.

## Test

`tests/bugs/recovery/group_rebuild_with_survivor_ignores_cached_copies.py`, an expected failure.
