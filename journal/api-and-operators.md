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

The last row misses the target of 60 s. Each request waits for a commit and then for the nodes' sync. It was not measured with a release build or on an idle machine.

Schemathesis found whole numbers written as `512.0`, an absent body, a schedule's shorter name limit, and values above `int64`. It also takes each 412 for an invented `If-Match` as a fault, which `scripts/check-api` permits. The last run passed 3,466 cases.

## The libvirt hook

libvirt runs no hook on a migration's source, so the destination requests the transfer. Its `release` hook cannot tell a failed migration from the stop of a guest that arrived and wrote nothing.
The leader therefore withdraws a declined transfer only while the source has a connection. Without the hook, the test's migration fails with "Requested export not available".

Installing `qemu-system-x86` for that test made apt remove a `qemu-utils` from backports. The test now uses the unpacked QEMU.

## Encryption

Under QEMU 7.2's LUKS driver, a volume kept 16.3 MiB after 16 MiB were written and discarded, and grew to 32.3 MiB when another 16 MiB were zeroed. A raw volume returned to 0.
The machine had no device mapper, so the dm-crypt recipe was checked only as far as `luksFormat`, and a cluster on XFS with sectors of 4,096 bytes.
