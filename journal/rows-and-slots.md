# Rows and slots share the quota

## Problem

The record table stopped at two rows per slot, or three on small nodes. Tombstones that no purge could remove filled it,
and every volume then got `ENOSPC`. Ten clones that wrote and trimmed 1 MiB files did that at 21% full, because a purge kept
every tombstone of a volume with a parent. A controller outage did it too, because a purge needs the controllers.

[An earlier entry](row-grants.md) rejected rows carved out of free slots, because that "only moves the limit, and takes the
capacity for good". It moves the limit to a full disk, where `ENOSPC` is true, and the capacity can be given back.

## The table

| Option | Verdict |
| --- | --- |
| A limit of the base length plus the tombstones | The table would grow for the first tombstone, although half of it is free. Not built |
| Grow when the used, granted and reserved rows come close to the limit | Built first. Grants adapt to the free rows, so a restart or a large reservation took a slot from a healthy 32 MiB node, and its usable space varied between 458 and 459 slots |
| **Keep 2.25 free rows per free slot, and grow otherwise only when the last row is taken** | Chosen |

Both other members spend a granted row on each key. With 2 rows per free slot, the partners of an absent node can therefore
fill its free space, and the last quarter serves its own writes until the grants have been lowered. Before, an empty node above
1 GiB let them store only half of it. Only allocated rows can be granted, so a store allocates its whole table after its first
key, at 50 MiB/s. That is 0.6% of the quota. An empty store still allocates at most 128 MiB.

The table's share is raised first. A full-length data file then exceeds its own share, and the code for a lowered quota shrinks
it. Mutations wait only for growth that is possible at once: the shrinker's own mutations would otherwise wait for themselves.

Memory sets the remaining limit: 2^28 further rows, which are 16 TiB of unpurged discards on one node, and about 6 GiB.

### Giving the space back

Without shrinking, an outage during which 20 times the capacity is trimmed would cost 5% of it for good. Live keys lie
between the tombstones, so their rows move first. The log refers to a slot's checksums and unwritten patches by its row.
Moving only the row would need a compaction and a sync in between; storing the block again under the new row needs nothing new,
and is rare. A test cuts the power at every millisecond of that.

| What failed | Fix |
| --- | --- |
| Grants took two thirds of whatever was allocated, so the table looked needed and stopped at 1,100 rows instead of 144 | That fraction applies to the base length only |
| A margin computed from the present length left one slot behind | It is computed from the need |
| Reservations and unconfirmed rows left 7 rows for a write of 10 blocks, for 20 s, with no growth due | The last row triggers growth |
| Three tests relied on a table that kept its length after the quota was lowered, to write more than an absent node could hold | They now write less, or lower the quota later |

The store does not know its grants until the node has read its journal, and does not shrink before that.

## The tombstones of clones

| Option | Verdict |
| --- | --- |
| The gateway commits an absent record where the parent has zeros | A read of the parent for each discard, absent records with versions, and no help for existing tombstones |
| **The purge reads the parent's records** | Chosen. Nothing changes on the I/O path |

A snapshot never changes, so one cached mask per stripe serves all clones and all later purges. The ancestors are read oldest
first: flattening copies a block toward the clone before its source can be deleted, so that order misses none.

| Case | Before | Now |
| --- | --- | --- |
| Ten clones on six nodes of 256 MiB, real processes | `ENOSPC` at 21% full | No error after 5 times the capacity |
| 200 clones write and trim 20 times the capacity, simulated, 300 slots | | No error; at most 910 rows, in a run at about two capacities per second |
| 20 times the capacity without controllers, simulated, 48 slots | `ENOSPC` | No error |

## A filesystem smaller than the quota

The capacity followed the filesystem only after an extension had failed, so the status promised space that did not exist.
The effective quota is now the files' length plus the free space, read at each heartbeat. It rises only by whole growth steps.
Nodes on one filesystem each count all of its free space, which is right for each alone; the status divides it among them.

## The journal's snapshot

Its two areas are fixed by the first quota, so the smallest node limited the catalog of the whole cluster, even after it had
exited. Refusing such a node at registration would not help one that joined while the catalog was small. A larger snapshot
now goes to two files of its own, whose space the slots give up. The catalog may reach a sixteenth of each member's quota,
up to 64 MiB, and a node without groups sets no limit.
