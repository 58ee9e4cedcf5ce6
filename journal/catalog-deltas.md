# Updates omit a volume's unchanged snapshots

## Problem

The studio keeps 42 snapshots of each workstation. The catalog took 100,000 volumes and snapshots, and every change of a volume sent its whole snapshot list to every node and
gateway thread: 1,662 bytes with 42 snapshots. The Raft log and each node's journal stored that list too. The target was 10,000 volumes with 420,000 snapshots, and 300 bytes per change.

Measuring first showed a second problem. Since [deletions take two revisions](two-revision-deletions.md), each one opened three connections and pushed all recent changes. That allowed 121 to 172 deletions a second, against 4,000 before.

## Options

Only the last was built.

| Option | R11 and R22 | Signed updates | Rebuild |
| --- | --- | --- | --- |
| An immutable entry per snapshot; the volume keeps the layer IDs | The evidence stays in one entry | Self-contained and small, also in pushes | A node can have a layer without its name. Lookups and rebuilds need a rule for that, and stored entries must be split. An update still grows with the snapshots |
| A delta against the entry's previous revision | Wrong if two processes have different entries under one revision, as after a conversion or a reserved epoch | A gateway needs the chain of all deltas since a whole entry | Unchanged |
| **All fields but the unchanged snapshots, and a digest of the list** | A process has the sender's exact entry, or keeps its own | The signed digest covers the list, so a gateway supplies it unsigned | Unchanged |

## Design

- `VolumeEntry` is unchanged in memory, in snapshots and in backups, so no stored data needed a conversion.
- A process that is complete up to some revision can have any later entry, from a push. The leader's delta therefore lists every layer that has changed since that revision, and fits all of them.
  It remembers 16 such changes per volume, and sends the whole entry beyond them. The 256 recent updates would not do: at 2,000 commands a second, every heartbeat is further behind.
- A delta without a base leaves the revision where it is, and the next request asks for the whole state. Only heartbeats and polls get deltas, because they repeat. Other callers take a reply as proof that they are complete.
- A node with an intact journal refuses to start if a delta has no base, since dropping it could lower a fence. After damage it drops the delta, as it drops lost records.
- Concurrent deletions share one push, and consecutive pushes go to the same group.
- The limit is 32 MiB of [estimated size](state-size-estimate.md) for the volumes alone, so that it does not depend on the number of groups.

### States above one frame

The first plan was a chunked method for Raft snapshots. Many other methods carry the whole state too, and each side holds it in memory anyway. The RPC layer instead splits any message above 48 MiB,
up to the 256 MiB that a node can store. The cost is that an authenticated peer can make a connection buffer that much. Only the RPC layer was tested above 48 MiB; no cluster was grown that far.

## Measurements

Release builds, six nodes on tmpfs, one gateway of eight threads, and 256 commands in flight from `catalog_load`. The builds ran alternately. The load average of the 32 cores was 27 to 37 at first, and 52 to 71
from the second run of this design on, so bytes and CPU time are more reliable than rates. Bytes are those on the lasting connections to the leader, with TLS.

| 2,000 volumes with 42 snapshots | `410fc838` | `2c3d2353` | Deltas |
| --- | --- | --- | --- |
| New volumes per second | 11,938; 12,400; 5,677 | 7,087; 4,613; 1,305 | 8,362; 5,332; 6,223 |
| Snapshots per second | 3,084; 2,999; 1,914 | 1,658; 1,649; 736 | 4,185; 3,796; 815 |
| The leader's CPU time for each, ms | 0.3 to 0.4 | 0.45 to 0.5 | 0.3 |
| Bytes for each, to a node; a gateway thread | 1,618; 1,626 | 1,662; 1,671 | 125; 135 |
| Deletions per second | 4,078; 4,027; 664 | 121; 165; 172 | 2,479; 2,406; 520 |
| The leader's CPU time for each, ms | 0.3 to 0.4 | 4.4 to 5.5 | 0.55 to 0.65 |
| Bytes for each, to a gateway thread | 1,590 | 3,312 | 203 |

A follower receives 170 bytes for a snapshot and 320 for both revisions of a deletion. With commands in the log, `410fc838` sent it 89. That build is still faster at creations and deletions.
The shared push and the deltas were not measured apart. In the leader's profile, 28% was `fallocate` on tmpfs and 13% `memmove`; SHA-256 was 2%.

| 10,000 volumes with 420,000 snapshots, one run | |
| --- | --- |
| Catalog | 17.3 MiB |
| Snapshots per second in the 42 rounds; deletions | 1,800 to 3,300; 1,551 |
| Bytes for a snapshot, to a node; a gateway thread | 125; 134 |
| Memory of leader; follower; node; gateway; monitor, MiB | 381; 174; 162; 552; 86 |
| The same after the restarts and the rebuild | 320; 177; 306; 920; 157 |
| Start of a killed node; of a gateway, until a write | 0.2 s; 1.3 s |
| Three killed controllers, until a command; an empty one, until it votes | 3.0 s; 3.0 s |
| `controller rebuild`, after a kill of every node | 3.0 s, with all 420,000 names |
| `status`; `volume info` | 0.3 s; 0.6 s |
| Median, p99 and longest write, idle; during a round of snapshots and one of deletions, ms | 1.4, 7, 8; 2.4, 37, 123 |

A default local cluster accepted 30,000 volumes, with a catalog of 7.5 MiB.

## What remains above 300 bytes

- Each gateway thread polls by itself, so a gateway of eight threads receives 1,070 bytes for a snapshot. A reply also has one signature with its certificate, which few changes then share.
- The three nodes that store a command for R22 get the whole entry. So do the nodes that a takeover fences, and a node that gets a request before its next heartbeat.
- The monitor, commands, and nodes that exchange state during a repair get whole entries.
- A node encodes its whole state on its one thread whenever its journal's records are full. That is the likely cause of the slower writes above, and was not isolated.
