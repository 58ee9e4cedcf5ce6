# `group rebuild` overfills the catalog and ends every node

Found by an independent model-run test at the default group count.

## Symptom

Six nodes of 128 MiB had 65,536 groups and 14,000 attached volumes. After the loss of two nodes, `group rebuild` grew the catalog from 3.9 to 54.7 MB.
The other nodes exited with `snapshot_bytes=52907324 exceeds limit_bytes=33554432`, also after each restart. With fewer volumes, their journal files exceeded the quota.

## Cause

Each volume's loss had its own copy of the set of lost groups, and no limit applied. A node compressed a snapshot only below a quarter of its quota, and
asked for the space of the uncompressed one even if the compressed one fitted.

## Fix

| Part | Rule |
| --- | --- |
| Encoding | From cluster version 5, an update has a table of the distinct sets, and an index for each loss. That covers messages, the Raft log and the nodes' journals. The same rebuild adds 0.2 MB |
| Memory | Equal sets share one allocation, also at version 4 |
| Controllers | A rebuild is refused if its result exceeds what a member stores: an eighth of its quota, at most 64 MiB. The refusal changes nothing, and at version 4 names `upgrade finalize` |
| Node | It compresses each snapshot that exceeds the allocated space, and only the compressed size counts. A cluster that 0.3.0 has overfilled therefore starts, and `upgrade finalize` shrinks its state |

A set as an entry of its own was rejected: a read would then depend on two entries that arrive separately. So was one set per volume with only its own groups, which still takes 2 KB for 1 GiB.

The other commands that can multiply the state had no limit on small nodes either: pools, schedules, longer names, a volume's pool, reverts, temporary snapshots and the IDs of a multi-attach volume.
They now end at the same size as a rebuild. Claims, a volume's single ID, the loss of one block and revocations are still never refused, because that would end a guest or keep a stolen key valid.

## Test

`tests/bugs/catalog/` runs the three cases on real processes. See also `losses::encodes_each_set_of_groups_once_only_from_version_5` in `qblock-protocol`, `group::refuses_rebuild_until_every_member_can_store_its_losses`
and `catalog::refuses_pools_and_longer_names_*` in `qblock-controller`, and `journal::tests::stores_set_of_groups_for_each_volume_*` in `qblock-node`.

## Cost

An update with two or more losses of groups is copied before it is encoded. One with a single volume still carries the whole set, up to 13 KB.
A new node whose quota is below four times the compressed state still exits, before it has joined a group.
