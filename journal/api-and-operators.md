# The HTTP API, pool operators and the audit trail

Automation had to run commands with the administrator's certificate and parse their errors. Exports, opens and denials left no record, and a
`virsh migrate` without `volume transfer` paused the guest.

## Where an operator's limits are enforced

A command is more than a commit: its client stores the result on the nodes, certifies fences and asks for announced clients. These options were compared by reading the handlers; only the last was built.

| Option | Result |
| --- | --- |
| Nodes check the pool of each request's volume | Rejected. A reader of a clone must be able to write back its parent's blocks, so it could overwrite a shared golden image. `Hello` and `StorePositions` concern no volume, and a false witness stops a node's votes |
| Operators use only the API | Rejected. The commands would need an API server and its address |
| A controller takes the three steps that need nodes | Chosen. Nodes list the role for no method, so their request path is unchanged |

The price is that an operator cannot import or export even its own volumes.

An operator's state has stubs for parents in other pools. A stub has its entry's revision but not its snapshots, and a node that merged one would free layers. Those updates are therefore never signed.

The API forwards its client's identity, and the leader applies the same check as for a direct caller. It repeats that check, and `If-Match`, when it applies the command, because a name can be reused in between.

## Repeated requests

An `Idempotency-Key` would last for only 16,384 commands. A `PUT` compares the existing object instead, and stores its entry on the nodes again, because the first attempt can have failed before that step.

3,000 clones through the socket with `curl`; the leader was killed after 2 s. Debug build, six nodes, on 32 shared cores with the given load average. Every request got 201 and then 200, and the second pass changed nothing.

| Client | Load | First pass | Slowest request | Second pass |
| --- | --- | --- | --- | --- |
| One `curl --parallel`, 16 connections | 49 | 8.5 s | 2.2 s | 1.5 s |
| `xargs -P16 curl`, three runs | 58 to 66 | 28.9, 33.8, 32.7 s | 2.6 s | 16.3, 17.1, 8.6 s |
| One request at a time, two runs | 34; 133 | 72 s; 128 s | 2.2 s | 16.9 s; 17.6 s |

The last row misses the target of 60 s. A profiling build on an otherwise idle guest of a noisy host, with a real disk, took 45.5 s and 57.4 s (`benchmarks/api_clones.py`, before the audit lines were replicated). The executable of 0.3.0 took 50.6 s on an idle guest, of which 18.4 s were in requests, and 91.8 s beside the test suite; each ran once.
Most of that is `curl`: on the busy machine it took 12 ms to start and fail without a server, which is 36 s for 3,000. With the replicated lines, a creation there took 19 ms in all, and a repeated request 14 ms. Nothing was changed for speed.

In the debug build, the first guess was the syncs, but at a load of 100 a request took a median of 25 to 29 ms on a disk and 21 to 22 ms on tmpfs.
It waits for no timer. `strace` showed 2 to 7 ms for the latest state, 11 to 21 ms for the commit with its two syncs, 1 to 8 ms for the nodes, and 15 to 25 ms between two runs of `curl`.
For each request the leader ran for 12 ms and waited 12 to 17 ms for a core. A debug build does not optimize the controller, and its busiest functions were openraft's assertions.

Schemathesis found whole numbers written as `512.0`, an absent body, a schedule's shorter name limit, and values above `int64`. It also takes each 412 for an invented `If-Match` as a fault, which `scripts/check-api` permits. The last run passed 3,889 cases.

## The libvirt hook

libvirt runs no hook on a migration's source, so the destination requests the transfer. Its `release` hook cannot tell a failed migration from the stop of a guest that arrived and wrote nothing.
The leader therefore withdraws a declined transfer only while the source has a connection. Without the hook, the test's migration fails with "Requested export not available".

Installing `qemu-system-x86` for that test made apt remove a `qemu-utils` from backports. The test now uses the unpacked QEMU.

## An independent test

An independent model-run test found these faults. Each has a test that failed before its fix.

| Fault | Rule that now holds |
| --- | --- |
| Line feeds in an NBD export name put a forged audit line into the gateway's log | The log's writer keeps every event on one line |
| After a downgrade, the hook would have stopped the start of every guest | The script runs qblock only to migrate or release a guest with an NBD disk, and only if the executable has the command |
| The hook took a disk of another local NBD server for the volume of that name. It transferred that volume, or refused the migration while the controllers were down | A bare name counts only at a listener in the gateway's configuration. Connecting to identify the server was rejected, because that can end a `qemu-nbd` |
| A forced detach that had failed at its fence got 404 when it was repeated, with no fence stored | The 404 follows the fence |
| Most routes ignored a query, a body or `If-Match`, so `PUT ?pool=` made a volume without a pool | What the OpenAPI document does not declare is refused |
| A refused permanent deletion left the volume in the trash | Its clones in the trash are checked first. A single command would be atomic, but needs a new format of the log |
| An operator saw another pool's name in an error, and six commands did not report their denial as one | |

Ten clients then created and deleted volumes with `If-Match` while the leader was killed 15 times. Each of 26 volumes was deleted once, and all 1,285 clones were listed.
One of those clones had no audit line, because another thread wrote the log after the reply.

## Audit lines across a leader's failure

| Option | Result |
| --- | --- |
| The reply awaits the line | Rejected. A blocked log would stop every command, or after a timeout lose the line again. A leader that fails between the commit and the line loses it too, unless the client repeats the request |
| Every controller writes every line | Rejected. It triples the trail, and a replay after a restart would repeat old lines |
| The command's Raft entry has its line, and a later entry removes it once a leader's `write` has returned | Chosen. A command needs no further sync, and the removal is at most one entry for each tick. The leader's list of recently logged requests became unnecessary, since a result is recorded once |

An event that is no command, such as a denial or an export, gets an entry of its own before the reply. If that commit fails, or the line exceeds 16 KiB, the leader only logs it.
The simulator has no audit output, so it creates no such entries. Only a unit test and real processes test them.
In two runs of 500 clones with a killed leader, every clone had a line, and 4 and 7 lines were repeated.

## Encryption

Under QEMU 7.2's LUKS driver, a volume kept 16.3 MiB after 16 MiB were written and discarded, and grew to 32.3 MiB when another 16 MiB were zeroed. A raw volume returned to 0.
The machine had no device mapper, so the dm-crypt recipe was checked only as far as `luksFormat`, and a cluster on XFS with sectors of 4,096 bytes.
