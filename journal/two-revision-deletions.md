# Deletions in two revisions, and abandoned nodes

## Problem

Lost controllers are rebuilt from the nodes, and a rebuild undoes every revision that it finds on none of them. Three patches had each closed one consequence: nodes asked a partner before they
dropped a deleted volume, a forced rebuild omitted volumes that a later step adopted, and a removal could be deferred. Three bugs remained, each with an expected failure: a seen deletion
[was undone](bugs/returning-node-deletes-rebuilt-volume.md) and a restored snapshot could lack blocks, an [omitted clone](bugs/omitted-volume-accepts-writes.md) stayed unreadable, and a
[deferred removal](bugs/rebuild-undoes-deferred-removal.md) was undone.

The proposal: a deletion or revert records an intent, and takes effect once two members of one group store that intent; a rebuild completes every intent; `--abandon` replaces `--force`.
It was not model-checked. The counterexamples below come from reasoning, and each has a test and a mutant unless noted.

## Counterexamples to the proposal

| Proposal | Counterexample | Now |
| --- | --- | --- |
| Two members store the intent | A clone is flattened at revision 9, which no node has. Its parent's intent, revision 10, is stored and the blocks are freed. The rebuild lists the clone with a deleted parent | They store *all changes up to* the intent. No mutant |
| A rebuild completes every intent | The same, but a gateway has passed the intent's entry to a node. Completing it deletes the only source of the listed clone, and fails an assertion on every controller | Such an intent was never stored, so the rebuild drops it |
| A revert waits as an intent | The rebuild would have to replay the revert below its skipped layers, or it hides writes in the new head. Every attach and seal would need a refusal meanwhile | The revert applies at once, and keeps the former head as a snapshot with an intent |
| Abandon the absent members of the groups without a majority | A and B alone stored an intent. X, of other groups, got the deletion and freed its copies. The rebuild abandons A and B, misses X, and lists the volume. X and a lagging partner then return old data | Once any group lacks a majority, *every* node is read or abandoned |
| The same, with X read | A gateway passes the deletion of a snapshot to X between the rebuild's read and its push | After the rebuild's fence, a node takes no earlier entry that frees a layer |
| Two members of every group suffice | Only A and B know a written volume. A's machine is restored, B is silent, and the controllers are lost. The rebuild reads A and C, and records the volume as deleted; B then drops the last copies | Beside a silent member, only confirmed ones count |
| `--abandon` removes its nodes | After an undeclared restore, all nodes run without an incarnation. Removing them revokes the only disks that `group rebuild` could read | A named node that replies is not removed |
| A removal exits with 0 only when two members store it | Two of three nodes are dead. Their removal, which the procedure requires, could never succeed | If no group has two members left, one node suffices, since a rebuild then reads all |
| Any forced removal ends the wait of restarted controllers for its group | A is removed and B is silent. Both can hold a revision that rolled-back controllers would reissue. This was the earlier behaviour | B is started or named too. No mutant |

## Options for learning that an intent is stored

| Option | Result |
| --- | --- |
| Heartbeats alone | Needs two heartbeats of each member, so every deletion takes seconds. Kept as the fallback, and for snapshots that expire |
| The command pushes the state and reports back | Not built: a killed command still needs the fallback, and the leader would trust a client's word |
| The leader pushes to one group | Chosen. With one node down, a simulated deletion takes under 250 ms. It costs three connections and a second commit |

No new command was needed: the one that records the stored revision for the rebuild's margin also completes the intents.

## Wrong guesses

- Every deletion was first made to wait. An import that failed for lack of nodes then left a volume behind. One that was never attached has no blocks, so its abort takes one revision.
- Adoption of omitted volumes was to be deleted. A cluster of format 3 can have such volumes on nodes that return after the upgrade, so it stays for them. It also covers a rebuild that finds no volume at all,
  which records no deleted identifiers so that it still yields to another history.

## Cost

No deletion completes while no group has two running members, and its name stays taken. A stolen node cannot be revoked while rebooted controllers await other nodes, unless those are removed too.

## What remains

A rebuild undoes what only abandoned nodes stored. The remaining disks are then those of an execution without those commands, so no protocol can do better.
