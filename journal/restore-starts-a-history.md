# A restore of the whole cluster starts a history

## Problem

No process can tell a restore of all nodes from an accident. A [later disk or image](bugs/later-node-undoes-cluster-restore.md) therefore replaced the restored catalog or retired intact nodes, and a
[running client or guest](bugs/restored-cluster-admits-stale-guest.md) kept working on the abandoned state. Processes already ignore another history, so the operator's command only has to start one.

## Options

| Question | Option | Why not, or why |
| --- | --- | --- |
| How the command changes a node | Open the store and write its journal | It needs the node's configuration, runs the format migration outside the node, and creates files as the wrong user |
| | Leave `restore.toml`, which the next start applies | Chosen. The node serves nothing earlier, and an interrupted start repeats it |
| How the node is confirmed | A flag on disk | An image taken between the command and the start would confirm any later restore of that one node |
| | Write the runtime position | Built first, in the start. It had no effect, because the node had already read that file. Only the test without a third node showed it |
| | The file names the kernel's boot | Chosen. After a reboot the ordinary confirmation applies |
| Where guests are locked out | In the following `controller rebuild` | It would have to know that it is the first of its history, and gateways read from the nodes before it |
| | In each node's conversion of its state | Chosen |

## Counterexamples to the proposal

| Proposal | Counterexample | Now |
| --- | --- | --- |
| Gateways add the history to their client records | Claims have replaced those records, and the catalog's claims are restored too | The conversion changes the catalog |
| Revoke every ID and lock every claim | A guest that started after the backup has no claim. It reconnects by bare name and writes over the older content | No gateway may write by bare name until an unlock |
| Lock every volume | The operator recreates a volume that the backup lacks, and its former guest reconnects | New volumes are locked too, until `volume unlock --all` |
| Refuse only its writes, because its handshake equals a new guest's | That is as true of a write. The guest reads older blocks below its newer cache, and a reused snapshot name gives other content. The operator can inspect a volume by an export or a new ID | No gateway opens a bare name until an unlock |
| Every process already refuses another history | Nodes did, but the controllers took any session's claims and polls | Sessions name their history |
| The command concerns only nodes | Controllers that were rebuilt once refuse the new history and report nothing to rebuild | It also empties a controller's directory |
| The operator copies the ID | A mistyped digit starts a third history | The ID has a check value |

## What remains

- An operator who skips the command, or names a later disk in it, is not protected. The disks are then those of an accidental rollback, in which the later one is right.
- After the unlock, a stale guest reads and writes by bare name. Its handshake equals that of a new guest, which the unlock must admit.
