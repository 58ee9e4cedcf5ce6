# Terms for mirrored volumes

## Problem

Independent model-run tests found ten bugs in the first mirror, and seven of them lost data or gave a wrong answer. Nothing recorded which site had the latest content, so each cycle guessed it from
the snapshots, and could act on a guess after the entries had changed. A breadth-first model of one volume reproduced violations of all four [invariants](../docs/mirror-rules.md#invariants),
and found none in 2,542,314 states under the rules M1 to M7. It omits clones, names, per-link records, restores of replicas, the trash's duplicates and controller rebuilds.

## Where the code differs from the model

| Case that the model omits | What would have happened | Rule in the code |
| --- | --- | --- |
| A cycle reads a handover or promotion that no node has stored, and the controllers are then lost | Both sites accept a promotion | The cycle repeats the source's command, which stores the entry, before it acts at the target |
| An earlier replica returns from the trash, or the successor's cluster is restored | With only a cluster as the successor, a second volume becomes `synchronized` after the first was promoted | The successor also names a history and a volume |
| A cluster is restored to a time when its volume was demoted or synchronized | A plain promotion repeats a count within the branch, and later overwrites the other site | A restore also starts a branch for a demoted volume, and ends a synchronization |
| A volume without a term was promoted by force | The model knows its branch, and the code cannot | Each first term has a random branch, so the head is compared |
| An outdated source has the volume's earlier name | It renames the later volume back | Only a source that the replica may follow gives names |
| A demoted volume's head was never sealed | After the adoption, a snapshot without changes would include its writes | The adoption starts a new layer |
| A service copies a demoted volume that it may not take over | One further snapshot in each cycle, for good | Any mirror snapshot since the demotion is the final one. Overlapping cycles share their snapshots in the same way |
| A damaged parent has clones, so it cannot expire | It is never repaired | It is renamed, keeps its snapshot ID, and no longer counts as the copy |

A third site without a replica still gets one from a source that has handed over elsewhere, unless its trash has that lineage. In the model it gets none, and its cycle succeeds, which leaves it
less protected. That replica only follows. The pool's record has an error at once, and every later cycle fails.

## Options

| Question | Chosen | Rejected |
| --- | --- | --- |
| How does a command carry its condition? | One method, `AdministerMirror`, around any existing command | A mirror's variant of ten commands. A wrapping `AdminCommand` is a recursive type, whose depth the sender would choose |
| How does a cycle learn the entry after its own command? | It reads the source again and plans the next step, and restarts if a term, role or successor has changed | Trusting the reply's entry, which can include another cycle's change that is later than the known source |
| Who checks M5? | The client, in the entry that has its claim. That needs no new message, so streams are safe at cluster version 4 | A new kind of claim |
| May a mirror of release 0.3.0 run until the finalization? | No. It destroys data in plain use | Serving its commands at version 4 would keep both sets of rules in the leader |
| When does the record of a stopped link end? | When the link has no replica in the pool, and either another link reports after three of its intervals, or a volume is promoted | Never: a third site that changes its source would stay overdue |

## Cost

Seconds for one cycle between two local clusters of three nodes, with debug builds. Both builds ran at the same time, three times, on 32 cores with a load average of 130 to 225, so only the pairs are comparable.

| Cycle | Before | After |
| --- | --- | --- |
| First copy of 200 snapshots | 47.5, 37.7, 14.5 | 48.4, 39.2, 15.0 |
| First copy of 100 empty volumes | 9.7, 6.4, 4.4 | 13.2, 8.5, 6.1 |
| Fourth cycle of those volumes | 14.3, 6.6, 6.9 | 12.3, 5.7, 7.0 |

A new replica takes two further commands. Each step also takes one round trip to the source's leader, which these runs do not show for distant sites.
With that round trip, a first copy of 1,000 unchanged snapshots exceeded a script's 180 s on the loaded machine, which the earlier build beside it met. A copy that only seals the head now omits it.
No mirror runs between the upgrade of a site's controllers and the finalization at both sites.

## Random switches

An independent model-run test ran `experiments/random-switches/random_switches.py` on the first build with these rules: 24 volumes, both mirror services, and `--once` cycles beside them.
No run lost an acknowledged write or had two writable sites, and each converged without a resync.

| Seed | Switches | Cancellations | Writes | Mirror kills | Pauses | Link cuts |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 522 | 71 | 4,029 | 18 | 15 | 12 |
| 3 | 522 | 74 | 3,967 | 16 | 16 | 9 |
| 2, in a variant with 22 kills of controllers or nodes and 7 pauses of leaders | 620 | 96 | 4,841 | 21 | 13 | 18 |
