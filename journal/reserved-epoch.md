# The reserved epoch

## Problem

A gateway crashed with a write on one member, or still in the network, and restarted while it reached no leader. Its guest read the block's old content, and the write appeared later.
The history is linearizable, but a rebooted guest builds on what it has read. [A review](review-of-late-writes.md#a-reader-without-a-leader) showed that this reader, unlike others, knows that the holder is dead.

## Options

They were compared by reasoning.

| Option | Result |
| --- | --- |
| Wait for a leader or the third member | Breaks promise 3 |
| Resolve each block that is read, above every sequence of the holder | Two syncs for each first read. An unwritten or inherited block needs a row, which a full node lacks |
| Raise absence floors without a fence | A write-back can commit the dead write on A and C after B has listed C's keys. B's floor then hides a version that was read |
| Record the writes in flight in shared memory | Costs every write, and a reboot of the hypervisor erases it |
| A node starts the next attach epoch | The controllers can have issued that number for a new head layer. A reader with the node's entry would then be served the sealed layer |
| The same, and the controllers skip that number (chosen) | R5 applies unchanged. No request of a holder changes |

## Rule

The controllers issue every second attach epoch. A gateway that reaches no leader, and finds another session of its own name as the holder, sends `FencePredecessor` to a few nodes.
A node checks the name against the certificate, moves its entry to the skipped epoch with an unclean mark, and signs it. The entry keeps its revision, like [an unconfirmed leader's fence](bugs/unconfirmed-leader-reader-sees-dead-write.md),
and reads carry it to their groups. It also keeps the holder, so the first read that reaches a leader ends the attachment as usual. Requests to the controllers name the issued epoch.

| Hazard | Handling |
| --- | --- |
| The controllers publish a later revision in the issued epoch, which would lower the fence | A node moves that revision into the reserved epoch too |
| A gateway that did the same would have an entry that nobody has signed | Only nodes do it. A gateway takes the later revision, and gets the combined entry from a node, or asks again |
| An earlier build issued consecutive epochs, so a node that lags across the upgrade would start a real one. An independent model-run review found this | The controllers set `has_reserved_epoch` when they issue an epoch, and a node starts no other. A holder from before the upgrade is fenced only by a leader |
| A rebuild's margin allowed three epochs per revision | It skips twice as many epochs |
| A node that has started the reserved epoch is asked again | The request names the issued epoch, so it changes nothing |

## Cost

Until a leader returns, reads of that volume follow the rules after an unclean detach, which need floors or resolutions while a member is silent. That includes a clean restart without a leader.
Two running gateways with one name are outside the fault model. Without a leader, a read through one of them now stops the other's writes until a leader returns.
