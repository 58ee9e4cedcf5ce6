# Group rebuild with a survivor ignores cached copies

Found by an independent model-run test of 1c94b33.

## Symptom

One member missed new blocks, and the other two lost their disks. `group rebuild` gave zeros although a running node had read copies.

## Cause

A key that the survivor lacks counted as purged. Only [a joining node](bug-group-rebuild-ignores-joining-node.md) could show that no purge followed its copy.

## Fix

Every purge changes the group's entry first. After each such change, a node with surplus or cached copies in that group asks its voters
for those keys, and drops each copy for which two of them have no payload record (`reclamation/discarded_copies.rs`). It journals the revision up to which it has
checked all groups. A member journals each group's revision at its latest purge or at its join. A rebuild takes a copy of a key that the
survivor lacks if the first revision is not below the second.

| Option | Why it was rejected, by reasoning |
| --- | --- |
| The survivor's highest purged version of each volume | It must move with each group, and does not help [without a survivor](bug-group-rebuild-restores-discarded-blocks.md) |
| The same version on the controllers | After any trim, no older copy of that volume would count |
| The purge is sent to all nodes | Every node would connect to every other, and one that is down still needs a check |

A node that was down or cut off from before the group's latest purge or join until the loss has not checked its copies. One group with copies that it cannot check has the
same effect on the others. Such keys still give zeros, because the opposite choice would undo discards beside a current member. The same holds
after a rollback or damage of that node, and for a loss before the upgrade.

## Cost

After each change of a group's entry, a scan of the node's cached copies, and three calls for each 1,024 copies in that group. Passes pause for ten times their duration, up to
30 s. One journal item for each pass, and one for each purged or joined group. Not measured at scale.

## Test

`tests/bugs/recovery/group_rebuild_with_survivor_ignores_cached_copies.py` failed before the fix. `group_rebuild_restores_discarded_blocks.py --survivor` guards against
the opposite error.
`tests/bugs/recovery/group_rebuild_ignores_restored_cache.py` is an expected failure for a restored node's cached copies.
