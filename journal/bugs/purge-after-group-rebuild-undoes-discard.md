# A purge after a group rebuild undid a clone's discard

Found by an independent model-run test of the operator's tools.

## Symptom and cause

Nodes cached which blocks of a parent snapshot are zeros for as long as they ran. After `group rebuild` had restored the parent's earlier content,
a purge still took a clone's tombstones for redundant. 29 of 96 blocks that were zeroed after the rebuild then read as the parent's data.
The gateways had [the same mistake](group-rebuild-keeps-cached-snapshot.md).

## Fix

A cached result holds only while the stripe's group in each ancestor keeps its epoch. One counter over all groups was rejected, because every purge
raises an epoch. The third cache of snapshot content, the listing of a dirty bitmap, already checks for a rebuild.

Cost: a purge reads a parent's stripe again after that stripe's group was moved or purged.

## Test

`tests/bugs/recovery/purge_after_group_rebuild_undoes_discard.py`, which failed in five of six runs before the fix.
