# Idle guests by bare name

## Problem

QEMU reconnects only for a request, so after its gateway's restart an idle guest has no connection. Any later write on that gateway ended the loss, and the writer's disconnection ended the claim.
The guest could then overwrite its replacement or a new volume of its name, and its volume could be deleted (`idle_guest_survives_failover.py`, `other_client_closes_idle_guest.py`).
The earlier mechanism prevented that on the Unix socket by inspecting processes.

## What no rule can do

Two histories give the gateway the same bytes. In the first, the guest reconnects, writes and powers off. In the second, `qemu-io` writes and exits beside the idle guest. A reconnection repeats no value that
the server chose, and a fresh client fails on any probe that a reconnecting one survives. Each later command therefore gets the same answer in both. The first history follows every upgrade, so the question for each
command is whether an unlock is an acceptable price there.

| Option | Stops the idle guest in | Price in the first history |
| --- | --- | --- |
| Count the lost connections | Nothing: the tool's write takes the count from one to zero | None |
| Only an unlock ends the loss of a QEMU | Every case | An unlock before each deletion, revert and rename, and after each move to another gateway and back |
| The ended claim is displaced by every later writer, revert and reuse of the name | Every case but the deletion | The same unlocks, but the refusal reaches a booting guest instead of the command |
| Only a reconnecting client's write ends the loss of one | Every case, if the tool is fio, nbdcopy, nbdfuse or plain libnbd | None. It needs a durable record of whether the claim has had such a client, or a restart under fio would need an unlock |
| The ended claim is displaced only by a forced command, or by a writer while its gateway is silent | Failovers and `--force` | An unlock where the manual already asked for one |

The last two are built, as `Claim.client_history` and `VolumeEntry.closed_claims`. A displaced claim with that history also outlasts its connections, because the tool can still be connected in the failover.

What remains takes two actions against a running guest on a healthy hypervisor: a write with a QEMU tool to its disk, and then an unforced deletion, revert or rename, or a writer on another gateway.
The first would corrupt a connected guest's filesystem too. A claim that an upgrade converts has no history until its guest has reconnected.

## Other counterexamples

| Assumption | Counterexample | Rule now |
| --- | --- | --- |
| A wrong default source of an ID's second transfer is harmless | The guest migrates, its new gateway restarts, and neither gateway has a connection. The earlier source was chosen, and the running guest's ID became invalid | Without a connection, the command asks for `--from` |
| A stale guest has a claim where it runs | A revert or failover falls between `transfer` and the start of the incoming QEMU. The destination then got a fresh claim | It inherits the source's stale state |
| A read-only client keeps nothing open | An export that opened without the leader and was killed left an announcement on the nodes until an unlock | That announcement ends with its connection |
| A snapshot needs no claim that outlasts a connection | A firewall's reset let a volume be deleted under a Rust client of its snapshot | Only a client that declares itself read-only has a lease |
| An upgrade needs to restrict only writes | A snapshot's reader from before it reconnected to a later snapshot of that name | The name is reserved until the unlock |

## Cases that stay

| Case | Why no rule does better |
| --- | --- |
| A second guest uses a pending transfer | Its connection equals that of the incoming QEMU, also with an ID, which both have from one definition |
| A guest starts beside a responsive writer, and writes after that has closed | It equals the destination of a migration without `transfer`, or a guest that boots while its predecessor shuts down. Refusing it is possible, at the price of an unlock after each such start |
| The old guest runs through an unlock | After its gateway's restart, its connection equals that of the new guest that the unlock must admit |
| A client other than QEMU reconnects by itself | fio and nbdfuse close in the same way for good, so each of their runs would need an unlock |
| Such a client dies behind a stalled proxy, and its write arrives after its successor's | It equals the older connection of a live multi-conn client, whose write must apply. The write was never acknowledged, so the history is linearizable |
| The older TCP connection's unanswered write before `NBD_CMD_DISC` is dropped | It equals the delayed end of a connection whose successor has written. Applying it could lose an acknowledged write; dropping it loses none |
| A reader without a leader sees a dead gateway's write appear | Only a new attach epoch can exclude that write, the reader cannot tell a dead holder from a live one, and promise 3 forbids the read to wait |
| On a multi-attach volume, a resent write follows another gateway's | The writes are concurrent, so either order is right. NBD has no request identity by which a second application could be recognized |
| A client of a volume that was deleted before the upgrade reads a reused name, or a reader of 0.1.0 runs through `unlock --all` | The earlier release kept no record. Refusing every reader until the unlock is possible, and would stop all backups |

## A takeover while one group is unavailable

`benchmarks/takeover.py --nodes COUNT --quota 16MiB` pauses the old gateway and kills two members of one group. One run each of a development build, on 32 cores that other builds loaded. The old guest overwrote nothing.

| Nodes | First write by bare name | With an ID, including `attach --force` |
| --- | --- | --- |
| 20 | 3.4 s | 14.3 s |
| 100 | 4.1 s | 14.3 s |

The ID's time is two timeouts in sequence: 4 s for the paused gateway to confirm (W9), and 10 s for the fence (W8). 600 nodes are not measured.
