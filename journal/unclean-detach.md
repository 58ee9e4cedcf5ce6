# Pending records, absence floors and the pass after an unclean detach

## Problem

A dead writer can leave a record on one member. It must not appear after a later attachment has read
the block (R5). While that member is down, reads of unwritten blocks must not store an entry each. The
crash of a gateway makes a hundred volumes unclean, and a power cut all 3,000. The protocol model
covers none of this, so the counterexamples below were found by reasoning.

## The pass

| Option | Cost for 3,000 volumes and 65,536 groups |
| --- | --- |
| A coordinator visits each group for each volume | 590 million requests |
| One member per group does so for all volumes | 131,000 requests per round |
| Each node resolves what it holds and reports once | 1,000 reports per round, plus the pending records themselves |

The last is built. Fences arrive with the cluster state, and the controllers combine the reports of
a group's three members. Measured in the simulator: 300 unclean volumes with writes in flight, on 12
nodes and 256 groups, are clean 1.2 s of virtual time after the last detach.

Most pending records lack only their commit mark. One batched request per partner proves them
committed. Measured: with every mark of 50 writes lost, all 150 were recovered with no prepare.

## Absence floors

A floor accepts the absent record for every key of a volume and group that has no entry. Before a
member raises it, it takes an entry for each key that a fenced partner lists.

| Draft | Counterexample | Now |
| --- | --- | --- |
| An empty entry for each listed key is enough | The partner has dropped layer 0, hidden by its committed layer 1, and does not list it. The floor then votes layer 0 absent for a slow reader that saw layer 1 before its commit. The reader returns zeros. | The member installs the partner's committed records, so layer 0 is unreachable on it too. |
| A commit mark for a floor's ballot settles an entry | The majority included a floor. After the floor is dropped, a delayed prepare finds no entry, and completes with an earlier reply that carries the dead write. | Such marks are ignored. The entry stays pending until a full resolution has stored entries on a majority. |
| A joining node may read the floors at any time | A floor raised between two pages of the listing covers a key whose entry was added to a page already sent. The joiner takes "absent" over committed data. | Floors come only with the first page. |
| A layer hides lower ones while its state is committed | The next write makes it pending, and the node votes "unwritten" on a layer that it dropped. | The committed predecessor keeps hiding. |

With these, a floor is dropped as soon as the volume's unclean mark is cleared. Keeping floors
forever would be safe too, but costs up to 600,000 journal entries per node.

## Floors beside groups without a majority

A node merges a volume's floors into one default before they fill its journal. It cannot raise the floor of a group whose partners are both
down, and stored an exception for each such group and volume. Those filled the journal instead, and reads then got `EIO` in groups that did have
a majority, against promise 3. By calculation, ten volumes suffice with two of six nodes down and 65,536 groups. The manual listed it as a limit.

| Option (reasoning) | Objection |
| --- | --- |
| Raise the floor there without a listing | The node would vote "absent" over a block that only its partners hold |
| Exceptions by pair of partners | A group can change its members once one of them is back |
| A time per group, after which no default applies | Ending that state needs a listing for every volume, or one exception for each again |
| **Store each set of excluded groups once** | A volume keeps its earlier defaults while a group is still excluded from the later ones |

The floor of each volume and group is what it was, so the protocol is unchanged. A set takes at most 8 KiB, and the sets end with the unclean marks.
[Merging floors in batches](floors-in-batches.md) has how their number is bounded.

## A restarted gateway that only reads

The client first attached at its first write. The test that kills all processes under load then failed
in 6 of 10 runs: the restarted gateway read a block as old and a moment later as new, because nothing
had fenced its predecessor. That history is linearizable, so the simulator accepted it, but a guest
would see its disk change. The client now takes the attachment back when it opens a volume that an
earlier session of its own name holds.

One case remains, because it needs a new attach epoch: a gateway that opens the volume while the
controllers are down. It sees a linearizable history. For other gateways, see `operator-trial.md`.
