# Discards that send no accept

## Problem

Zeros over zeros store nothing, and a large discard visits only the blocks that a majority lists. They have no ballot that could outrank a [read without witnesses](reads-without-witnesses.md).

1. Only member C holds a dead gateway's write. A read without witnesses commits it on A and C, under a ballot of the present attach epoch.
2. A's machine is restored, and its witnesses confirm it while C is silent.
3. A and B report an unwritten block, and the writer acknowledges its discard. C returns with the dead write.

Reading the code found three more ways to the same loss. A large discard relied on floors without witnesses. A clone's discard relied on its parent's unresolved snapshot.
And the hidden record can be the writer's own indeterminate write, on a volume without an unclean mark.

## Rule

The hidden record is always a write that never completed. So the rule applies only where one can exist, and a volume without an unclean mark sends no further message.

| The write is | Rule |
| --- | --- |
| A dead writer's | After its reads, the discard asks each voter whether it has rebooted since the unclean detach, and a member has yet to compare its log. If so, the writer ends its attach epoch *uncleanly* and starts again. R5 then makes every read outrank the earlier epochs |
| A dead writer's, in an ancestor | The writer cannot end that volume's epoch. It stores a tombstone, and a large discard waits for the silent member or its replacement |
| The writer's own | Its resolution takes a new sequence that follows the voters' boots, as a write does |

The answer can follow the reads, because it covers all earlier boots of that incarnation. A node keeps one bit in its journal, so that a later process still knows of the reboot; the epochs come from its stored state.
The renewal drains the running writes, so none becomes indeterminate. It happens once per volume and reboot.

| Rejected by argument | Why |
| --- | --- |
| Such a discard needs three votes | After a power loss with one dead node, every volume is unclean and every node has rebooted. Each `fstrim` would fail until the replacement |
| Tombstones | A discard of a whole volume cannot store one per unwritten block, and a full cluster must still discard |
| Floors above the ballots of resolutions | A floor is safe without a prepare only because the partner's fence is its promise. A higher one could outrank a complete certificate of B and C |
| The gateway renews whenever a voter's boot is new to it | A new gateway knows no boot, so it would renew once per node, and need a leader for each |

A flatten had the same gap, found by a review of the ballot rule. A read gives up an interrupted flatten's copy, and the restore hides that. The next flatten finds the copy on A and B, and drops the parent.
It holds no attach epoch to renew, so it asks the same question after each stripe, and waits.

The [reserved epoch](reserved-epoch.md) reopened the loss, as an independent model-run review showed. The lost read ran in that epoch, which neither the leader nor the restored voter knew at the reboot.
A later read raised floors there, and they stayed stable after the leader's fence. A node that enters the reserved epoch of its reboot therefore counts that as the reboot's epoch.

**Wrong guess.** The first sketch took any later attach epoch as enough. After a clean end, the floors of the earlier epoch still count as stable, and the read's ballot is above them.

`recovery_model.py` has one key, one attach epoch and no floors, so it cannot express this rule. The simulator tests are in `certificates/unchanged_blocks.rs`.
