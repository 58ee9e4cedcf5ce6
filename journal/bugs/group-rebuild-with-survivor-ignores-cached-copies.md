# Group rebuild with a survivor ignores cached copies

This describes the rebuild that guessed. [Losses](../losses.md) have replaced it and its evidence: these blocks now give `EIO` until the operator accepts them.

Found by an independent model-run test of 1c94b33.

## Symptom

One member missed new blocks, and the other two lost their disks. `group rebuild` gave zeros although a running node had read copies.

## Cause

A key that the survivor lacks counted as purged. Only [a joining node](group-rebuild-ignores-joining-node.md) could show that no purge followed its copy.

## Fix

Every purge changes the group's entry first. After each such change, a node with surplus or cached copies in that group asks its voters
for those keys, and drops each copy for which two of them have no payload record (`reclamation/discarded_copies.rs`). It journals the revision up to which it has
checked all groups. A member journals each group's revision at its latest purge or at its join. A rebuild takes a copy of a key that the
survivor lacks if the first revision is not below the second.

| Option | Why it was rejected, by reasoning |
| --- | --- |
| The survivor's highest purged version of each volume | It must move with each group, and does not help [without a survivor](group-rebuild-restores-discarded-blocks.md) |
| The same version on the controllers | After any trim, no older copy of that volume would count |
| The purge is sent to all nodes | Every node would connect to every other, and one that is down still needs a check |

A second fix removed most of what that left (`changes/purge_evidence.rs`):

- The rebuild skipped a node that was down. It now changes nothing until every node replies or is removed.
- One group that a node could not check made all its copies count as unchecked. It now reports each group's revision.
- The survivor journals its join apart from its purges. A copy that was checked since that join also counts if its version is above the
  survivor's highest purged one. A survivor that has neither joined, purged nor been upgraded accepts every copy.
  An independent model-run test then got back 64 of 64 discarded blocks of a clone, because a flatten writes later versions below earlier tombstones. A clone's lowest layer is now exempt.

The same test found that a restored member counted its copies as checked before it had rejoined. Once it was replaced, 128 of 128 purged blocks returned. Such a group now keeps its earlier
revision (`restored_member_reports_no_check_of_its_copies_before_it_has_rejoined`).

## Limit

Open: a restored or damaged node drops its cached copies. a52c9b6a kept them if no [earlier release](stale-page-passes-checksum.md) had used the store, and the script passed 10 of 10 runs. That was
undone: after a restore of the whole cluster, versions repeat, and an image from the abandoned period served 48 of 64 wrong blocks to plain reads. Keeping the copies for
the rebuild alone would give it the same wrong blocks.

Also open: a copy that its node has not checked since the survivor's join, or since its purge of a later version. Consider two executions. In one, the
survivor missed the block, and then purged another discard before its repair. In the other, it had the block, which was discarded and purged with that discard. The
remaining disks are the same, and the right results are the copy and zeros. Only a record of each purged key, which is the tombstone, or a purge that waits for
repair would separate them. Repair needs the rows that a purge frees, so that wait could deadlock a full table. This is reasoning; it was not built.

## Cost

After each change of a group's entry, a scan of the node's cached copies, and three calls for each 1,024 copies in that group. Passes pause for ten times their duration, up to
30 s. One journal item for each pass, one for each purged group and one for each joined group. A rebuild needs every node. Not measured at scale.

## Test

`tests/bugs/recovery/group_rebuild_with_survivor_ignores_cached_copies.py` failed before the fix. `group_rebuild_restores_discarded_blocks.py --survivor` guards against
the opposite error.
`tests/bugs/recovery/group_rebuild_ignores_restored_cache.py` is an expected failure for a restored node's cached copies.
Also `changes_nothing_while_node_that_is_no_member_is_down`, and the unit tests of `purge_evidence.rs`.

## Review

An independent model-run review upheld that the two executions leave the same disks today, but not that only tombstones or a wait would separate them. The survivor could
journal whether its digest equalled its partners' at the purge, which it does only in the second. A survivor that lagged in both would remain ambiguous. The dropped cache
of a restored node is a choice between two wrong results, and the undone attempt is real.
