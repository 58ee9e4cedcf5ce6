# Fences, open volumes and locks

## Problem

Three promises held only while every process could hear the controllers.

- A snapshot or revert was committed first and fenced second, and a failed fence was a warning. With a gateway and two
  nodes cut off, a later acknowledged write entered the snapshot, or was lost to the revert.
- The controllers knew only the holder, and a gateway attaches at its first write. So the disk of a guest that had only
  read could be deleted.
- The protection after a revert belonged to a handle. A reconnection opened a new one.

The options below were compared by reasoning unless they have a figure. `scripts/mutants/rules/fencing.toml` has one
mutant for each rule that was chosen.

## The fence comes first

| Option | Result |
| --- | --- |
| Keep the order, and turn the warning into an error | The snapshot exists and can still change. The revert has discarded the data although the command failed |
| The leader pushes the fence itself | It needs a connection to each of 1,000 nodes, and loses its progress at each election |
| The command is refused with "needs a fence", the caller stores the entry on a majority of every group, and repeats it with the fenced epoch (chosen) | No new stored state. A failure leaves at most an ended attachment and a lock |

The refusal is recorded under its request identifier, and the repetition has a new one. Otherwise a delayed duplicate of a
forced revert would detach a later holder.

A first draft checked the confirmations against the map that it had fetched before the push. That is wrong: a member can
confirm and leave, and its successor can have copied the fences a moment earlier. The map is now fetched after the
confirmations, and a group in a change needs a majority of both of its possible replica sets.

A clean seal is not pushed. Its holder has drained and given up its epoch, and 3,000 nightly snapshots would otherwise
send 1.8 million durable pushes to 600 nodes. A revert is always fenced, even without a holder, because a reader with the
old entry would still see the discarded head.

## Who has a volume open

| Option | Result |
| --- | --- |
| Each poll lists the open volumes; the leader keeps them in memory | A gateway that dies together with the leader is forgotten. QEMU reconnects only at its next request, so an idle guest is unprotected after any gateway restart |
| A field of the volume's entry | Each open and close goes to every node and gateway |
| A table that only the controllers store (chosen) | One commit per open and close, shared by those that wait together |

A record outlives its gateway, because the guest does. That needs a way out, or a dead hypervisor would make `--force`
necessary for ever: the record ends when the same gateway opens and closes the volume, when another one attaches it, or with
`volume unlock`. A silent holder without a record also counts as open, since it can have reopened the volume without the
controllers; once its gateway runs again, it does not. A new leader delays deletions for 4 s, for volumes opened while there
was none.

## Locks

A forced revert locks every gateway that has the volume open. A forced detach locks only the holder, because a guest may
be waiting on another gateway.

I first meant to delete the epochs that made old handles stale, since locks seemed to cover them. They do not: a gateway
that is paused until after the unlock never sees the lock, and then executes the writes in its socket. Keeping old handles
stale for ever was wrong too, because a guest that was paused by `EPERM` could not be resumed. An unlock now revives the
handles only if the lock has refused a write there.

## A dead holder's write, seen through another gateway

Only an open fenced a silent holder. Requiring all three members to agree does not help: it fails exactly when the member
with the dead write is down, and a reader cannot promise a ballot above an unknown sequence. A lease would make the rule
depend on a clock. So each read through a gateway that is not the holder first has the leader confirm that the holder is
alive, and concurrent reads share the call. The holder's reads and snapshot reads pay nothing, and a holder that has closed
the volume releases it at the first such read.

Measured with 4 KiB reads at depth 1 on three local nodes, on a busy machine, as medians of 300 in three alternating runs:
180, 120 and 120 µs through the holder, and 514, 308 and 270 µs through another gateway. Without a holder that gateway took
125 µs.

## A healthy writer fenced by a snapshot

It was seen once, after the leader was isolated in one direction. Reading the code gave two causes. Each has a test that
fails without its fix.

- A poll to a leader whose replies are lost failed after 6 s, and the next leader waits 4 s. A poll that is 0.5 s overdue
  now asks the other controllers whether they lead. A shorter timeout would also have failed polls that are only slow.
- A leader that heard nothing for under 3 s kept its term, and counted that time as everyone else's silence. It now checks
  its majority every 250 ms, and counts silence only while it has one.

## Format 2 and the replayed log

Controllers snapshot at different log positions and replay the rest at each start. A forced revert of version 1, replayed
under the new rules, would have asked for a fence and so been undone on some controllers. Rewriting the log in place needs a
crash protocol. Instead the old variants keep their position and their effect (`machine/version_1.rs`), and new variants are
appended. Only snapshots, backups and node journal records are converted, as they are read.

For the same reason a size that is no multiple of 512 stays in the catalog as it was given, and is rounded where it is
served. That also lets an export return an imported image with its exact length.
