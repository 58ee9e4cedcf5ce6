# Gateways kept their snapshot cache across a group rebuild

Found by an independent model-run test of the operator's tools.

## Symptom and cause

A gateway took one confirmation of a snapshot's record as final. After `group rebuild` had returned such blocks to an earlier version, that gateway
still served the lost version from memory, and all others the stored one. So reads went back, and a filesystem check examined content that was not stored.

## Fix

A confirmation holds only for the epoch that the block's group had before the read. Every rebuild and forced removal raises that epoch.
`rebuilt_layer_id` was not used, because it does not change at a second rebuild.

Cost: when a group moves or is purged, each gateway reads that group's cached snapshot blocks from the nodes again.

## Test

`tests/bugs/recovery/group_rebuild_keeps_cached_snapshot.py`. Before the fix, 64 of 64 blocks went back. With `--zeros`, a clone's later writes of zeros
were skipped as redundant, and so lost.
