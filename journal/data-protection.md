# Streams, schedules, the trash and mirroring

Three copies do not protect against a wrong deletion or the loss of a site. A backup needed four tools, and stored the golden image again for each clone.
The requirement for all four features: no failure may yield a snapshot that differs from its source, and the request path gains nothing.

## Decisions

The rejected options were rejected by reasoning. None was built.

| Question | Choice | Rejected |
| --- | --- | --- |
| How is a base recognized? | By a hash of its volume's creation, layer, name, size and time, which a copy stores. A loss changes the hash | By name: a reused name would apply an increment to other data. A random ID in each snapshot: 9 more bytes for each, and none for the existing ones |
| What keeps a failed receive invisible? | The catalog seals the head as an unlisted snapshot, and names the receiver's session. The leader rolls back when that ends | A revert at the next attempt: the head would have partial content until then. A check of the head before the start: a writer can come between the two |
| What has a clone changed? | `ListStripes` with a base that sees no layer. It is the only change to nodes, and an earlier node refuses it | Block status of the clone over the parent's data: 50,000 record reads for each clone of a 50 GB image |
| Whose clock names a scheduled snapshot? | The leader's. The scheduler only asks | The scheduler's: two that disagree by a period would delete each other's snapshots |
| Where is a deleted volume? | In its entry, under a name that no export can have | A second table, which the nodes and a rebuild would have to know |
| Does a mirror delete the replica of a deleted volume? | No | Yes: a wrong deletion, or a wrong `--source`, would destroy the last copy |

A receive starts a branch only if its base is not directly below the head. A branch in the head's chain is never pruned, so one for each cycle would add 35,000 a year to an entry.

## What was wrong at first

- A cycle after the final one of a planned switch took a further snapshot. If the promotion interrupted its copy, the failback saw a divergence. A synchronized replica now gets no further snapshot.
- A clone of a mirror snapshot was never copied, because the same cycle deleted the copy of its parent first.
- Concurrent steps renamed each other's replicas, which failed a cycle. Renames now precede the copies. A model-run script found this: it changed volumes at random,
  killed mirrors, nodes and controllers, switched sites, and compared every volume and snapshot after each complete cycle. In its first seven runs, with 105 such cycles, 45 killed mirrors,
  26 killed nodes or controllers and 16 switches, no content differed.

## What an independent test found

Each find was shown on real processes.

| Find | Rule now | Rejected |
| --- | --- | --- |
| Volumes from 0.2.0 have `creation_id` 0, so two upgraded clusters had equal identities. A mirror from a second source took the first one's replica for its own, overwrote it, deleted its snapshots, and succeeded. A received clone got an unrelated parent that was created in the same second | The cluster's identifier replaces a missing `creation_id`. Such a volume's earlier replica counts as an orphan, and its earlier streams are no bases | Assigning an ID at the first `send`: a backup would then need the controllers |
| A reused snapshot name kept its earlier content at the second site, in a successful cycle. If it was a golden image, the new clones were never copied, because an orphaned clone kept the earlier snapshot | The replica's snapshot is renamed, like a replica whose name is reused | Failing the cycle: replacing an image would stop the mirror until someone deletes the orphans |
| Every cycle failed the readers of a replica | A snapshot without changes only seals the replica's empty head | Skipping it: the lag is the age of the last snapshot |
| The mirror deleted snapshots that were being read, although the guide recommends reading them | An open snapshot stays, as with a schedule | |
| A snapshot of the demoted volume after a planned switch counted as a divergence, and stopped the reverse mirror | Any common snapshot since the demotion proves that the head was copied | |
| The replica of a deleted parent outside the pool stayed `following` | Each replica of the link can become an orphan | |

A snapshot that a site created is never deleted by a mirror into that site, so one that is deleted after a switch returns with the switch back. That errs toward keeping data, and stays.

These passed: a `controller rebuild` of both sites during a receive, with a trash, a schedule and replicas; a writer, rename and forced revert during a receive; sizes that are no multiple
of a sector; a multi-attach replica; a flattened replica; a killed `send`, which keeps no snapshot from expiring.

## Measurements

`benchmarks/data_protection.py SCENARIO`, on a development build with six nodes on tmpfs. Other work kept the 32 cores at a load of 25 to 70, so trust the bytes more than the times.

| `streams`, 512 MiB, three alternating runs | MiB/s | Peak memory, MiB |
| --- | --- | --- |
| `volume export` | 818, 690, 706 | 92 to 98 |
| `snapshot send` | 997, 883, 690 | 112 to 122 |
| `volume import` | 662, 508, 730 | 155 to 166 |
| `snapshot receive` | 624, 570, 338 | 152 to 167 |

| `increments`: change of a 1 TiB volume with 512 MiB of data | Stream, bytes | `send`, s | `receive`, s |
| --- | --- | --- | --- |
| 3 MiB | 3,146,109 | 0.08 to 0.12 | 0.14 |
| 30 MiB | 31,458,229 | 0.14 to 0.19 | 0.18 |
| 300 MiB | 314,579,417 | 0.37 to 0.49 | 0.65 |

The listing at first scanned the volume's index on all nodes at once. That time grew with the stored data, not with the change. The next table has ten sends each of a change of 3 MiB, on three
nodes at a load of 85 to 100. To save memory, the volume had 512 MiB of data, and its other records were tombstones in further snapshots.

| Records, and the data that they stand for | `send`, s | CPU time of all nodes for one `send`, including their idle work, s |
| --- | --- | --- |
| 8,192; 0.5 GiB | 0.10 to 0.16 | 0.016 |
| 81,920; 5 GiB | 0.24 to 0.47 | 0.067 |
| 245,760; 15 GiB | 0.21 to 0.52 | 0.226 |

That is linear, and extrapolates to 15 s of CPU time for a full 1 TiB, spread over the nodes. The [index by layer](#an-index-by-layer) has replaced that scan.

`clones`: 200 clones of a 256 MiB image copied and stored 256 MiB, in 4.2 s. A cycle without changes took 5.2 s. A change of 3 MiB copied 3 MiB, in 7.5 s.

`schedules`: 3,000 volumes with a period of 60 s, of which 100 got 2,000 requests per second. No request and no scheduled command failed.

| p99 of small writes, ms, in alternating runs | 1 | 2 | 3 |
| --- | --- | --- | --- |
| Without a schedule | 1,499 | 246 | 414 |
| With it | 77 | 287 | 518 |

The machine's load hid the effect on the p99; the [idle machine](#on-an-idle-machine) shows it.

Four pairs of schedulers ran in turn, with clocks that were wrong by 3 s to 400 days, and were killed. Each of 20 volumes got one snapshot in every period. The one that was 400 days behind
refused the certificates. With a period of 10 s and `--keep 3`, each of 200 volumes had three snapshots after a minute and a killed leader.

The stream's reader passed 500,000 cases of each seeded property test, including frames with valid checksums and invalid fields. No coverage-guided fuzzer has run on it.

## An index by layer

A mirror cycle scanned the volume twice: for the listing, and in the sweep that follows the deletion of its base. The second scan had been overlooked.
The first guess had been that every write would have to maintain an index by layer. Only the first entry of a stripe in a layer does, and that already updates the set of the volume's stripes.

| Option | Result |
| --- | --- |
| Replace each volume's set of stripes by one set for each layer | Rejected by reasoning. It needs no further memory, but each page of 16 entries of a whole-volume scan would merge up to 365 sets |
| A change bitmap in the gateway or the catalog | Rejected by reasoning. It would have to be durable before each write, and to survive a takeover |
| A second set for each layer above 0, built at the start like the first | Chosen. It takes 6 to 12 bytes for each stripe of a layer, by the B-tree's layout. A volume without snapshots has none, and no format changes |

A listing with a base visits the stripes of the layers that only one of the two chains has. A listing from a clone's parent visits the clone's own entries.

A sweep uses the same sets. If a deleted snapshot read a record that the next one does not, the block differs between the two. The node therefore keeps each volume's snapshot layers from its last sweep
in memory, and visits those differences and the layers that were started since. It still scans the whole volume in its first sweep after a start, a revert, a rebuild of the controllers or a refused drop.
Storing the layers would enlarge the journal by the catalog's size again.

A simulator test counts the entries that the nodes read in one cycle with a change of one block: 102, which is one stripe twice on each of three nodes.

## On an idle machine

Profiling builds, six nodes on one disk. The first run of `streams` wrote its output to that disk and measured its first round, on a noisy host: export 313 to 1,107 MiB/s, send 317 to 1,072, import 180 to 673,
and receive 559 to 828. That compared the page cache and the growth of the nodes' files, so the benchmark now excludes both.

| `streams --size-mib 2048 --rounds 5` | MiB/s in alternating runs | Peak memory, MiB |
| --- | --- | --- |
| `volume export` | 1,758, 2,007, 1,953, 1,936, 1,848 | 102 |
| `snapshot send` | 1,872, 1,984, 1,971, 1,783, 1,937 | 96 |
| `volume import` | 709, 773, 816, 763, 790 | 207 |
| `snapshot receive` | 823, 828, 411, 734, 731 | 176 |

The medians of `send` and `export` are equal. That of `receive` is 5% lower than that of `import`, within the spread of both. The run of 411 MiB/s was not diagnosed.

`schedules --period 20` creates 150 snapshots per second and deletes the expired ones, which is 180 times the rate of an hourly schedule. No request and no scheduled command failed, and no volume's newest snapshot was older than 19 s.

| ms, in alternating runs | Without a schedule | With it |
| --- | --- | --- |
| p50 of small writes | 1.26, 1.35, 1.30 | 1.46, 1.46, 1.45 |
| p99 of small writes | 3.1, 3.2, 3.1 | 4.9, 5.2, 5.3 |
| Slowest small write | 8.8, 17.7, 8.6 | 16.3, 21.1, 16.8 |
| p99 of reads | 2.9, 3.0, 2.8 | 3.4, 3.7, 3.8 |

The controllers sync to the nodes' disk here. Their share of the difference was not measured.
