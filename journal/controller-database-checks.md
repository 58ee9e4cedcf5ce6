# Damage and rollback of a controller's database

## A damaged last commit

redb commits in one phase by default. After a crash it takes a last transaction with a bad checksum for a torn one, and returns to its predecessor. One flipped bit thus removed an acknowledged entry
and the vote, without an error. With two-phase commits the open fails, and the controller rejoins as a learner. That adds one sync to each transaction; no block write waits for a controller.

## Damage while the controller runs

Only a start read the file, so a majority could be damaged unnoticed, and the next power loss then needed a rebuild.

| Option | Result |
| --- | --- |
| Reopen the database periodically | Restarts Raft, and three damaged files are still discarded together |
| Rewrite it periodically without a check | Hides a failing disk, and needs space every time |
| Compare it with memory, and rewrite it if it differs | Chosen. Memory has the whole log and snapshot, so this needs no other controller |

A test overwrites each used page in turn, and opens a copy of the file afterwards. The check delays one transaction per hour; its duration on a large catalog was not measured.

## Restarts

Restarted controllers [waited for two members of every group](bugs/rolled-back-controllers-reuse-volume-id.md), because all of them might have been restored. They now use the nodes' rule: each writes its
position to tmpfs after every transaction, and a database that contains that position inherits the confirmation. Every committed entry is on a majority, so a majority of such databases has it.

A database that lacks the position is only unconfirmed, and is not discarded. The nodes then decide, as before.

The wait remains after the machines of a majority have rebooted. Those running processes are the same as after a restore of all controllers, in which an attachment would reuse an epoch.
