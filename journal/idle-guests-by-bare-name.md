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

The last two were built first, and [the review](#review) replaced them with the second. They were `Claim.client_history` and `VolumeEntry.closed_claims`. A displaced claim with that history also outlasts its connections, because the tool can still be connected in the failover.

What remained took two actions against a running guest on a healthy hypervisor: a write with a QEMU tool to its disk, and then an unforced deletion, revert or rename, or a writer on another gateway.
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
| The old guest runs through an unlock without a connection | After its gateway's restart, its connection equals that of the new guest that the unlock must admit |
| A client other than QEMU reconnects by itself | fio and nbdfuse close in the same way for good, so each of their runs would need an unlock |
| Such a client dies behind a stalled proxy, and its write arrives after its successor's | It equals the older connection of a live multi-conn client, whose write must apply. The write was never acknowledged, so the history is linearizable |
| The older TCP connection's unanswered write before `NBD_CMD_DISC` is dropped | It equals the delayed end of a connection whose successor has written. Applying it could lose an acknowledged write; dropping it loses none |
| A reader without a leader sees a dead gateway's write appear | Only a new attach epoch can exclude that write, the reader cannot tell a dead holder from a live one, and promise 3 forbids the read to wait |
| On a multi-attach volume, a resent write follows another gateway's | The writes are concurrent, so either order is right. NBD has no request identity by which a second application could be recognized |
| A client of a volume that was deleted before the upgrade reads a reused name, or a reader of 0.1.0 runs through `unlock --all` | The earlier release kept no record. Refusing every reader until the unlock is possible, and would stop all backups |

[A separate review](review-of-late-writes.md) covers the last five rows.

## Review

An independent model-run review tried to refute the arguments on idle, unlocked and overlapping guests. The test was whether any rule within the brief's promises gives fewer wrong answers. Those promises do not
include that a bare name needs no unlock, so a price in unlocks is no argument. Four of five cases fell.

| Case | Verdict | Rule now | Price |
| --- | --- | --- | --- |
| A QEMU tool writes beside an idle guest | Refuted. The two histories are equal, but refusing in both is safe | Only an unlock ends a claim that has lost a reconnecting client. `closed_claims` is only read, for stored catalogs | One unlock, only after such a loss: before a deletion, revert, rename or ID, or a return from another gateway |
| A guest starts beside a responsive writer | Refuted. The stated price was wrong too: the claim ends with its clients, so no unlock is needed | The leader records that the holder declined the open's `ReleaseIfClosed`. That claim's first write displaces it | That guest starts again. So does a replacement on a gateway whose backup of the head is still running. One more commit for such an open |
| A guest reads after a revert | Refuted. No argument had been made | `revert_revision` against the claim's revision, after each read | A new QEMU cannot read on a locked gateway. Other new clients can |
| A connected guest runs through an unlock | Refuted. It was not listed: the unlock admitted a connection that the lock had refused, which then overwrote the revert. Any other one got a new claim at its next reconnection | An unlock keeps the claim of a connected QEMU, and admits no existing connection | The guest stops before the unlock. A half-open connection delays that by up to 60 s |
| A disconnected guest runs through an unlock | Stands | A condition | |

The last case: after the unlock, the old guest's reconnection and a new guest's first connection have the same bytes. A rule that refuses the first refuses every later QEMU by that name on that gateway, so it has no unlock.
An operator has that rule already: run no unlock, and use `volume attach --force`. A silent gateway's connections are unknown to the unlock, which must work while a hypervisor is dead.

| Rejected | Reason |
| --- | --- |
| Every write of the holder displaces the other claims | It is exact about whether the holder wrote, but an established writer would wait for the controllers whenever a backup has started |
| A claim beside a writer starts as `displaced` or `standby` | It needs no field, but such a claim does not keep the volume open, so the volume could be deleted under a backup |
| Every client of a claim that is older than the revert fails its reads | Built first. A new client that never reconnects has no cache, and promise 3 is better kept for it |
| An unlock keeps every stale claim that has a connection | Built first. A connection that never reconnects keeps its refusal without the claim |

A second independent model-run review failed to refute that case. It tried to recognize a reconnection by its first request, since a booting guest first reads sector 0. An incoming QEMU or a tool does not, and an old guest can.
It also found no wrong answer for [a client that the controllers miss](bugs/unknown-client-volume-deleted.md).

Guest schedules found two gaps of the overlap mark. The first unlock left a killed guest's marked claim, which then displaced the next guest.
Ending that claim with the first unlock was tried and reverted: an idle reader after its gateway's restart has the same claim, so the unlock for another gateway's stale guest permitted a deletion under it. The price is a second unlock.
And a rebuild of the controllers lost a mark that no node had stored yet, so the guest overwrote the writer. A rebuild now marks every reader beside another gateway's holder. Storing the mark before the open returns would cost a second sync for each backup.

The guest schedules' checker had exempted a guest that starts beside a responsive writer. That exemption is gone.

## A takeover while one group is unavailable

`benchmarks/takeover.py --nodes COUNT --quota 16MiB` pauses the old gateway and kills two members of one group. One run each of a development build, on 32 cores that other builds loaded. The old guest overwrote nothing.

| Nodes | First write by bare name | With an ID, including `attach --force` |
| --- | --- | --- |
| 20 | 3.4 s | 14.3 s |
| 100 | 4.1 s | 14.3 s |

The ID's time is two timeouts in sequence: 4 s for the paused gateway to confirm (W9), and 10 s for the fence (W8). 600 nodes are not measured.
