# Choosing what to move

Nodes plan alone, from reports that are up to a second old. They must fill a cluster almost
completely, move little more than necessary, and stop.

## Options

These were compared by reasoning; only the chosen ones were built.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Which receiver | The emptiest: 200 senders would pick the same one | Random in proportion to free space, among those that stay below the lowest water mark |
| Partner limit | A hard limit of 32, which can leave free space unusable | A weight of 0.001 for each pair above it |
| How far a receiver fills | Always to the write limit: it then relocates in turn | Below high water, unless the sender refuses writes and finds no other |
| Two members leave one group at once | The loser starts again | The join is tied to the leaving member, not the epoch, and keeps its copies |
| Rebalancing trigger | Only "well above the mean": one new node among 30 would stay empty | Also "some node is well below the mean" |
| Relocation during repair | Allowed: receivers cross high water at different times and pass copies on | Postponed while replacements progress |

## Measurements

Single runs unless a range is given.

| Scenario | Result |
| --- | --- |
| Simulator, 6 nodes of 600 slots; and 600 to 1,500 slots | First `ENOSPC` at 96.8%; 96.9% of slots (limit 97%) |
| Processes, 6 nodes of 256 MiB | First `ENOSPC` at 92.8% and 93.0% of quota (limit 93.4%) |
| Processes, 5 nodes of 256 MiB and one of 512 MiB added empty | 93.4% of quota in two runs |
| Simulator, 3 of 9 nodes lose half their quota at 70% | 1.04 to 1.17 times the bytes needed to reach low water |
| Simulator, 20 of 100 nodes lose 40% of their quota at 80%, one node paused | 1.06 times; mean partner count 32.1 before and 32.9 after |
| Simulator, 2 of 8 nodes lost at 90% | Survivors stop between 96% and 98%; no relocation follows |

The 100-node simulation took 150 s and was not kept as a test.

## What failed

- **Expected reclamation as yes or no.** Writes proceeded on two members whenever the third could relocate
  anything. On real processes writes outran relocation, and the cluster ended full with 140 copies
  that no node had free space for. There is now a third answer, wait, given unless the expected free space
  covers the missed blocks. It costs latency only in a node's last few hundred slots. Waiting writes
  are not queued in order, so one can lose to later ones until its timeout.
- **Judging reclamation from eligible receivers only.** They can be full now and relocating to a node that
  this node's groups cannot use. We suspect this in one run that got `ENOSPC` at 76% where the racks
  allowed 80%. A node now keeps writes waiting while groups move and some node is below high water.
- **Comparing fill with the configured limits.** On a small node the reserve's minimum size is the
  real limit. A node lowered to 32 MiB stopped relocating at 94% fill, with 35 MiB of files. The
  planner now asks the store for its limits.
- **Testing with 64 MiB quotas.** Metadata and reserve take 11 MiB of each, so a cluster at 70% could
  not absorb halved quotas at all.

## R13 kept groups on a node that refused writes

The audit cut one of four quotas from 256 to 24 MiB while four writers wrote and discarded at full speed
(`scripts/check-churn.py quota`). A log of each final refusal's inputs showed three causes. The fixes were added in this order,
and each cell is one run of 25 s.

| Cause | `--fill-percent` | Refused writes before; after its fix | Fix |
| --- | --- | --- | --- |
| All receivers reported no spare rows for a moment, which counted as a full cluster | 10 | 1 of 11,573; 0 | A write waits if a receiver's required copies leave it below low water |
| The reserve's minimum size stops writes at 57% of the small node, and the receivers were at 72% | 50 | 1,133 of 4,774; 0 | R13 compares fills relative to each node's write limit |
| Moving even the smallest group would leave the source less full than the receiver | 62; 70 on six nodes | 4 after 20 s each, and 165; 0 and 0 | The exception below |

The third is a counterexample to R13 as it was designed: a node with a single group could never move it, and refused writes
beside an empty node. The replacement admits more moves, so it is as strict only in what the rule exists to
guarantee: no cycle and no cascade.

| Option (reasoning) | Verdict |
| --- | --- |
| Let writes proceed on two members until the missed blocks raise the source's fill enough | If the writes stop first, blocks stay at two copies |
| Skip the comparison, as a drain does | A node that lacks rows or has many reservations refuses writes at any fill, so moves could cycle |
| **While the source refuses writes, compare with its fill before the move, and keep the receiver below high water** | Chosen. Both nodes end below the source's earlier fill, so the sorted list of fills falls with each move and none can repeat. A receiver below high water is under no pressure |

On large nodes a group is 0.3% of the capacity, and a receiver below high water satisfies the original comparison anyway.
The bound was low water at first. With `--fill-percent 68`, which takes the receivers to 94%, their credits then kept them above it:
one run had 4 refusals after 20 s each, and two runs with high water had none.
