# Overwrites and discards after a snapshot was deleted

## Problem

The blocks of a deleted snapshot stay in its sealed layer. A later write creates a key in the head layer, and its commit
removes the older key. It adds no data, so promise 4 and R14 apply, but for a moment it needs a slot and a row on every member.
[The first fix](waiting-for-space.md#overwrites-after-a-snapshot-was-deleted) took both from what happened to be free. Directed
tests then got `ENOSPC` in four ways:

| Case | What ran out |
| --- | --- |
| One discard of 36 blocks on full nodes of 48 slots | A grant of 34 rows. The test had been changed to discard by stripe |
| Full nodes whose quota was lowered | The slots between the write limit and the shares |
| Clones' tombstones had filled the table of a full node | All rows |
| Requests of 2 to 24 MiB on 24 nodes of 100 slots, at most half full, also without a snapshot | One partner's share of the grants |

## Options

| Option (reasoning) | Verdict |
| --- | --- |
| The gateway overwrites the key in the sealed layer | No new key, and patches would work. But a reader that has not heard of the deletion could meet two nodes that have not either, and get the new data as the snapshot's. Write-backs and repair carry a record without the catalog, so only a new attach epoch prevents that, and it needs the controllers. A flatten's versions also outrank a guest's. Not built |
| Such a key spends no granted row | A member that has not heard of the deletion keeps both keys, and could run out of rows for a read (promise 3). Not built |
| Always discard by stripe | A refusal in the second stripe would be half applied |
| **Count the slot as transient, reserve rows, and divide only what cannot fail** | Chosen. No rule for safety changes |

- The store counts a pending slot that was reserved as `LayerOverwrite` against the overwrite share. We had rejected that because
  the store would have to know the snapshots. It does not: the node marks the pending keys again after a restart.
- A node without free slots refuses other keys without payload while nine shares of rows or fewer are free.
- A refused discard first applies the blocks that can get `ENOSPC`, together. Its other tombstones follow in parts, which each refusal halves.
- A refused claim raises the grant to the demand, at most 513 rows, for 3 s.

Each has a mutant that a test detects.

**What remains.** While a node is down, these keys spend its grants like new blocks. Even a full node grants rows for about a third
of its slots (by the formula, not measured). Beyond that, and without a replacement, such writes get `ENOSPC`.

## The other limits that end in `ENOSPC`

Out of space must mean full disks, apart from a pool's quota and the new data of a node that is down. One limit still contradicts
that: 2^28 records without payload on a node, which bounds its memory. Storing blocks of zeros beyond it would make the error true,
but a discard would then consume space, and so would discarding a block of the volume's own. Without a limit, the kernel would
end the node instead. We left it. A full member that lacks an overwritten block, and the space for missing third copies, are full disks.

## Two checks that had become weaker

`check_rows` had stopped counting claimed rows. Its first form failed at once, but not through a fault of the product: a stored key
keeps its claim until the commit mark, so it counted both as a missing key and as an unspent row. It now counts every unspent row,
and leaves out only the missing keys that hold a claim on that grant.

The test of 200 clones had been slowed to two capacities per second, because only a heartbeat started a purge. An accept now starts
it too, and the test passes unpaced with its first bound. Counting the accepted tombstone itself started the purge one record early and
left that one behind, so only committed ones count. Discards are still not slowed for a purge: the bound is its duration times their rate.

## Usable space in the status

It varied by 10% on nodes of 256 MiB, and by 15% after one write of 1 MiB in the simulator. It was the stored bytes plus what the nodes
would admit at once, which leaves out the slots that [pending limits](pending-limits.md) borrow and return on demand. It now follows
from the write limits alone, and the free space is the difference. While a node is down its slots cannot be recalled, so the former figure caps the free space.
