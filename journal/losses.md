# Doubtful data reads as EIO

## Problem

`group rebuild` chose a content for every block and served it. A survivor without an entry has either purged a discarded block or missed a first write, and nothing on the
remaining disks says which. Five kinds of evidence had been added to tell them apart: purged versions, and the revisions of purges, joins, images and upgrades. Each closed one
scenario, and five known issues remained in which a discarded block returned or a written one read as zeros. R17 had the same flaw for one block, and paid a second sync on each
write with two votes to hide it.

## Rule

R21 in [the protocol](../docs/protocol.md#losses): the rebuild adds a loss to the volume's entry, and installs only candidates. The evidence is deleted.

| Option | Result |
| --- | --- |
| A "lost" record for each key | Impossible: the keys of missed first writes are unknown |
| A version instead of an epoch as the bound, without a fence | No member would refuse a reader that lacks the loss, so it would read the candidate |
| A separate command before the rebuild's changes | A second operator, or an acceptance between the two, installs candidates without a loss. The first `BeginChanges` adds it instead |
| A mark in each group's entry, and one number in the volume's | About 10 bytes for each volume. But the answer then depends on two entries that arrive separately |
| The groups as a sparse bitmap in the volume's entry | Chosen. Below 2 bits for each group of the cluster, so under 16 KiB at 65,536 groups, and a few bytes for each lost group if they are few |

We assumed that a node stores enough for that, which [was wrong](bugs/group-rebuild-overfills-catalog.md). A volume without losses pays one check of an empty list for each block that it reads:
the check uses the entry under which the members replied, which the read already holds.

## Counterexamples

The first form of the rule was: a read in the scope fails unless its record has a version of the loss's epoch or later, and tombstones in the scope are written and kept.
It was not model-checked. These cases came from reading each user of a record. Each has a test, and most have a mutant in `scripts/mutants/rules/R21.toml`.

| Case | Wrong result | Change |
| --- | --- | --- |
| Block status of a lost first write | No member lists it, so it is a hole. An export or `qemu-img convert` then succeeds with zeros | A listing adds every block of a loss, and block status calls it data |
| A discard of over 32 MiB | It visits only listed blocks, so the others stay doubtful after an acknowledged discard | The same |
| Flatten of a clone that has lost a first write | It finds no record and copies the parent's block under a new epoch, which heals the block with the wrong content | Flatten fails on a doubtful absent record |
| Flatten below the loss of one key | The lowest snapshot is not doubtful, so it copies into layer 0 with a later version. The head then reads that | For one key, no lower layer heals |
| Flatten of a clone whose parent has lost a first write | The parent lists nothing, so the flatten ends and the clone reads zeros | The listing again |
| A clone's discard over a doubtful absent block of its parent | The tombstone is in no scope of the clone, and a purge finds that it hides nothing | A doubtful block of a parent counts as a payload |
| A change listing through a gateway that learns of the loss from the members | It checked its old entry first, and then omitted the lost change | It checks again afterwards |
| A clone's incremental backup or export across its parent's loss and acceptance | The clone has no loss, so nothing marked its blocks | Each change of losses is recorded in all descendants |
| A snapshot's cached record after the loss of one key | The group's epoch need not change, so one gateway kept the lost version and the others read the candidate | The cache's key includes the count of changes |
| An acceptance before the rebuild has ended | Later candidates are exposed that nobody has listed | Refused while a group of the loss has no majority |
| A group with an unrecorded activation | It can still accept writes under the loss's epoch, and lose them later without a second loss | Changes in progress are ended first, and get no loss until then |
| The last block of a volume whose size is no multiple of 64 KiB | No write covers it, so it never heals | A write up to the volume's end counts |
| A resize after the loss | The added range gives `EIO` | The scope has the size |
| A partial write that is merged with another request | Both fail | The requests are repeated separately |
| A reverted volume after the loss of one key | Every layer of the block gives `EIO`, so an older snapshot is no remedy | The scope has the layer |

These held without a change: a revert or a new snapshot within a group's loss, since the records keep their versions; patches, since the fence empties the cache of versions and a doubtful
record is never a base; floors and resolutions, which change ballots but not versions; read copies, which are keyed by version; multi-attach; and a rebuild of the controllers, because each member that
holds a candidate has stored the entry.

`crates/qblock-sim/tests/client/loss_model.rs` then ran random writes, discards, snapshots, reverts, clones, flattens, purges and acceptances around two losses of two disks, against a model of the
acknowledged content. 600 seeds found no further case. It has one client and no concurrent requests.

An acceptance keeps the attach epoch, so that it fails no write in flight. The members therefore do not pass it on, and the command waits up to 10 s for the gateways. Directly after a rebuild of the controllers,
a gateway still gave `EIO` when the command had returned, in 3 of 12 runs. Two guesses were wrong: that the wait was too short, and that the gateway's claim was missing. Each worker thread has its own session, and
the first that had found the new leader answered for the whole gateway. The rebuild's confirmation had the same gap, which the lease had covered. Both now wait until the leader has listened for a session's timeout,
and for every session that has not ended. 24 of 24 runs then passed.

## Independent test

A model-run test by another author found three faults. None was in the read rule.

| Case | Result | Change |
| --- | --- | --- |
| A guest of a multi-attach volume overwrites blocks during `loss accept --zeros` | The command discards what it listed before. 356 and 359 of 512 acknowledged blocks read as zeros in two runs | Refused. Its attachment excludes no other writer of such a volume, and a check of the claims would miss one that opens later |
| The controllers are lost within a heartbeat of `group rebuild` | Only they knew the activations, so their rebuild left the groups without a majority. No read was wrong | The command has two members of a group store them, like every other command (R22) |
| `group rebuild` directly follows `controller rebuild` | The leader had no report of the receivers, and the error asked for another node | It waits for the reports |

`crates/qblock-sim/tests/client/loss_schedule.rs` keeps guests running through the losses, interrupted rebuilds, rebuilds of the controllers and acceptances. It found the second case in 6 of 360 seeds.

## Costs

- After a rebuild, a block gives `EIO` even if the survivor had every write. Nobody can know that it had.
- A guest's 4 KiB write does not heal a block, so in practice the operator accepts the loss and checks the filesystem.
- Without `--survivor-only`, a candidate is more often a discarded block than the guess was.
- The fence of a loss fails the holder's writes in flight, as the rebuild's fence did before. R17 now fences too, but only after a lost disk and a damaged copy together.

## Removed nodes behind a partition

`node remove --force` cannot reach a partitioned node. Two such members of a group, and a gateway with their old map, still answer reads with the old content while they reach no process that knows
of the removal. [Two executions](bugs/removed-nodes-not-informed.md#what-remains) give those three the same inputs, and promises 2 and 3 require different replies. A loss changes nothing there, because only the rebuilt
group's members carry it. So `--force` stays the operator's statement that the node has stopped for good.
