# Controllers that lose their disks

## One controller

Raft assumes that a disk never forgets. openraft's FAQ shows how one wiped voter of three loses a committed
entry, and its `allow_log_reversion` option adds no safety.

The Raft identifier is therefore random and stored in the database. An empty disk is a new identity, which
joins as a learner and then replaces the old one through joint consensus. Every message names the identity
that it is for. A damaged database is discarded and treated as empty; one of a later format version is not.

A rolled-back disk keeps its identity, so it needs evidence. Comparing the last log index does not work,
because Raft truncates logs legitimately and a forgotten vote has no index. Each disk instead counts its
writes per boot, every message carries that history and the sender's witnesses of the others, and a starting
controller handles no Raft message until it has probed all reachable ones. Followers probe each other too,
since Raft alone would leave the leader as the only witness.

## All controllers

A one-time bootstrap flag was rejected: it stays in service files, and does nothing against three disks
restored from one snapshot. Empty controllers may form a group, but issue no volume identifier until the
groups are placed. A heartbeat with a revision that the log has not issued stops all service. That
comparison is made in the log, because a deposed leader sees later revisions legitimately. A new leader
commits nothing until [its state is confirmed](bugs/rolled-back-controllers-reuse-volume-id.md), so that it does not
reissue the revisions first.

At first a heartbeat carried only the revision up to which the node's state was complete, and two heartbeats
ended the wait. On real processes at 9ca45ab, all controllers were rolled back just after a volume was created
and written. The nodes held its entry, but had received it from clients, so their revision had not advanced. In 2
of 4 runs the controllers served the old catalog, and **the next volume received that identifier and read the first
one's data**. Heartbeats now also carry the highest revision of any entry.
The price is that a gateway which invents an entry can stop the controllers until a rebuild.

## Rebuilding from the nodes

The lost controllers can have issued values that only an unreachable process knows. Each draft below failed
by reasoning.

| Draft | Counterexample | Now |
| --- | --- | --- |
| Continue from the highest values that the nodes have | A gateway holds attach epoch e + 1 and has not yet written | Epochs and identifiers skip 65,536; revisions go to the next multiple of 2^40 |
| Read a majority of each group, then issue a higher epoch | Between the two, a joining node returns with epoch e + 1 and activates. The leaving member drops its copies and is then a member again | The entry is first stored again under a higher revision, and read back from a majority. A merge refuses a later epoch with an earlier revision, so this is a Paxos prepare |
| Raise the epoch of a change in progress | Its members can decide either outcome | The rebuild waits for their decision |
| Keep the head layer | An unknown seal started layer h + 1, and a write in it is acknowledged during the rebuild | The new head is 65,537 layers higher, and its chain includes them all |
| Skip a fixed number of identifiers | No node records the skip, so a second rebuild starts at the same value | The n-th rebuild skips n times as many |
| Give the result only to the controllers | They are lost again before a heartbeat, after one attach | The nodes store it first |
| Keep the current holders attached | An unknown later holder's pending record outranks their writes | Every volume is detached uncleanly, which can fail writes in flight |

The leader [enforces the margin](bugs/unbounded-revisions.md). Restoring a backup verbatim would reuse everything issued since,
so a backup is only one more copy in the same merge, [unless it conflicts](bugs/restore-of-old-backup-deletes-volume.md).

## A full filesystem

redb grows its file sparsely. Measured with three controllers on a 96 MiB tmpfs that another program then
filled: two controllers exited after 17 `volume create` commands and could not restart, so no volume could be
deleted. With 16 MiB kept allocated beyond the end of the file, all 150 commands of the run, a restart and a
deletion succeeded. The allocation is repeated after each transaction and after closing, because shrinking
the file frees it.
