# Writes that wait for space, and a full record table

Unless noted, each fault below has a directed test, and a mutant in `scripts/mutants/mutants.toml`
that restores it. None of the fixes was timed.

## Later writes starved a waiting one

A refused write releases everything (R2) and retries after up to 250 ms, while a new write tries at
once. In the simulator, four writers that kept reusing four free slots made a write of three blocks
fail with `ENOSPC` after 20 s, with three empty nodes in the cluster.

| Option | Assessment (reasoning) |
| --- | --- |
| A queue in the client | Does not order the writes of different gateways |
| A strict queue on the node | Each write waits for the retry delay of every earlier one |
| A queue in arrival order on each node | Two writes can each be first on one node |
| `Stage` carries the write's age, and a write defers to those at least 1 s older | Chosen |

A node keeps free slots for the older writes. It also withholds permission to proceed without it,
since the repair of the missed block would take the same slots. The cost: after a waiting write gives
up, the slots stay set aside for up to 500 ms.

Overwrites in progress had a similar effect. They counted against the write limit although they have
their own share, so under continuous overwrites the last new blocks did not fit. They no longer count.
They also made a node promise reclamation to a write that could never fit, which then waited 20 s for its
`ENOSPC`. Running the refill test under load showed this; it has no mutant.

## A refused write's slots refused the next one

The refill test once stopped 11 blocks short, exactly after a refused write of 1 MiB that had staged the last 11 slots. A node did not
expect any staged slot of the same connection to become free, so a write that arrived before the late `Release` got a final refusal.
Delaying that message reproduces the symptom; that it caused the failed run is an inference. Such slots now count as transient for
other writes. Counting all of a connection's other writes would make concurrent ones wait for each other on a full cluster (reasoning).

## Overwrites after a snapshot was deleted

An audit filled three nodes, created and deleted a snapshot, and got `ENOSPC` for overwrites. The blocks stay in the sealed layer,
and gateway and node looked for a payload only in the head layer, although the commit frees the hidden copy. Both now share the
pool quota's rule, `is_freed_by_overwrite`.

| Class of the node's slot (reasoning) | Verdict |
| --- | --- |
| `Overwrite` | Reserves no row for the new key (R16). The index does not count the pending slot against the overwrite share, so such writes could take the write-back share (R15) |
| The same, with the index counting across layers | The store would have to know the snapshots, also in recovery |
| **`LayerOverwrite`, with the limit of admitted writes** | Chosen. It reserves a row, and at least one share lies between the write limit and its own |

The cost: repair can use that margin too, and a lowered quota removes it. Such a node still refuses these overwrites.
A discard of such blocks needs no slot, but all its rows at once up to 32 MiB. One request for 36 blocks exceeded the grant of 34 rows
on simulated nodes of 48 slots and was refused, so the test discarded the whole volume. [Both were fixed later](layer-overwrites.md).

## Tombstones fill the record table during an outage

No tombstone is purged while a member is away (R10), and the table has two rows per slot. Once it is
full, new blocks get `ENOSPC` although slots are free. Reads, overwrites, discards, restart and volume
deletion keep working. The tests found two faults:

- **`ENOSPC` outlasted the outage.** The urgent purge ran before the volume's unclean mark was cleared,
  found no candidate, and counted every tombstone as unpurgeable until the hourly purge. Such a purge
  now counts as incomplete and is repeated.
- **Repair filled a returning member's table with tombstones.** With another member down after an
  unclean detach, reads of acknowledged blocks failed, because resolving them needs a row. Repair now
  leaves one row per slot to payload records while the group cannot purge.

**Still open.** After an unclean detach, with one member down, each block that is read needs a row on
both others, and an absence floor needs one for every key of the volume in the group. A member that
has missed more keys than it has rows cannot supply them. Reads then fail until the absent member
returns or is replaced; they never return wrong data. Letting the table take quota from free slots
would raise this limit. It was not built, because the table cannot shrink again.

## Tombstones fill the record table without controllers

R10 has the controllers raise an epoch before a purge, so during their outage every discarded key keeps its row.

| Option (reasoning) | Verdict |
| --- | --- |
| Grow the table into free slots | Only moves the limit, and takes the capacity for good |
| Members raise a second part of the epoch themselves | Removes the limit, but changes R6, R10 and every format that holds an epoch |
| Report `EIO`, since slots are free | QEMU by default pauses a guest on `ENOSPC`, and passes `EIO` to it |
| **Keep `ENOSPC`, and log the cause on the node** | Chosen. The studio's cluster reaches the limit after 400 TB of discards, or 55 hours at its peak write rate |

## Tombstones that hide a parent

These are never purged, so 14 discarded clones of 96 MiB filled the tables of six nodes of 256 MiB, and every volume got `ENOSPC`
at 30% fill. The status now names the cause. The studio's cluster would need each of its 3,000 clones to discard about 270 GB
of its parent's data. Two remedies were not built (reasoning):

| Option | Effect |
| --- | --- |
| Refuse such a discard once only the rows of free slots remain | Other volumes keep working, but a write of zeros fails with free space |
| From that point store a block of zeros instead | `ENOSPC` again means no space, but a discard consumes 64 KiB per block |

## Order and pace of replacement

Replacement paced every block, including those of which one survivor held the last copy. These are now
copied at once. The survivor that coordinates a replica set ranks it by its own missing copies only.
Copies that the other survivor lacks rely on that node's own repair, which fetches last copies first.

## Why missed discards have three checks

A full member may only be full because it has not applied a discard. Three parties can know that, and no one of
them knows all cases. Each check has a test in `discard_space::`.

| Case | Who knows | Check |
| --- | --- | --- |
| The member failed the discard's accept | The gateway | `MissedDiscards` |
| The member was down, and the gateway may be gone | The member, until its first digest comparison | `may_have_missed_discards` |
| The discard waits for log space on the member | The member's log queue | `handle_stage` |

One rule could replace them: compare digests before each final refusal, or always retry for a fixed time. Both
would delay every true `ENOSPC`, so the three checks stay (reasoning).
