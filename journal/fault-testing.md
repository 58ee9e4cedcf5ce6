# Faults on real processes, and the first audit

The harness and the audit were written by a model that wrote none of the product. Figures are measured
unless they are marked as reasoning.

## What the harness can know

It sees only NBD and the command line, so it can check any build. The price is that it never learns an
attach epoch or the instant of a seal.

| Property | How it is checked without them |
| --- | --- |
| R5 | On a volume with one writer that leaves a gateway only when it must, epochs rise with time, so times stand for them. With several writers that is unsound: fences spread lazily, and an old holder is still acknowledged in groups that the new one has not touched. |
| Crash consistency | A write's value is its start time. The seal must follow the highest value in the snapshot, which ties the blocks together although the checker treats each alone. |
| A lost write | An overwrite would hide it, so after any stall or error a stream reads its last 32 writes back. |

The history check found nothing on real processes. The findings came from reading the code, from the
simulator, or from one liveness check: a step ends only after a new connection has read every block.

**A wrong first version:** it never marked a connection as attached, so the runs on 0d0831f checked
writes but not reads against R5. The report now counts `reads_checked_for_r5`, and the test requires some.

## Finding: new connections stalled for 60 s without controllers

Two of the first three runs hit this within a minute. A new connection waited for all writes in
flight on its export, and one of them was waiting for an attachment. Promise 3 held in the client, and not
over NBD, which the simulator does not run.

A request now waits only for overlapping writes, and a read only for those of closed connections. Letting
reads wait for nothing is linearizable too, but a restarted guest could then see a block change under it.

## Finding: a killed node's writes outlive it

The data directory's lock ends with the process, but io_uring tears a ring down asynchronously. On a disk
limited to 1 MiB/s, 101 writes were in flight after the process had gone and the lock was free, and 79
after another 1.8 s. A restarted node could recover, acknowledge new frames and slots, and have them
overwritten. That corruption is reasoning; no run showed it, and the simulated disk has no such state.

Each data file now has its own `flock`, which a request in flight keeps alive. In a test program killed with 64
writes in flight, that lock outlasted the process by 14 to 23 ms, and by 0.03 ms at most with none.

## Finding: a resent write could be overtaken over TCP

Reproduced on loopback: a closed socket's FIN waits behind unsent data, so the server ran an old write after
a newer connection's. It had been judged impossible to fix, because NBD has no client identity.

| Option | Verdict |
| --- | --- |
| A newer writer fences the older TCP connections | Breaks multi-conn |
| Refuse a write that equals one of a newer connection | Legitimate clients repeat zeros and trims |
| TCP keepalive | A closed socket that still has unsent data answers it |
| **Send one byte of the next reply's magic, and wait for its acknowledgement** | Chosen. A closed socket answers data with a reset |

It needs one `ioctl`, since an acknowledgement causes no event. `qemu-img` and `nbdcopy` accept the split
header. It cannot see through a proxy.

## Finding: the write-back share could be exceeded

A version is pending on A, B is down, and C is full. A reader cannot know whether it was acknowledged, so it
must store it on C. Each client kept its own such writes within C's share. Two directed tests made
acknowledged blocks unreadable: six clients, and a member that had free space when it went down and was filled by
repair when it returned. A gateway has up to eight clients.

| Option | Verdict (reasoning) |
| --- | --- |
| C accepts without payload once the share is used up | Breaks R1: a version that only A ever had replaces an acknowledged one |
| Make the payload durable on two members before any accept | Needs no share, but doubles the syncs, and a joining node would have to copy two states per key |
| C issues the permits | Impossible while C is down |
| Clients lease parts of the share | 48 clients would get 3 blocks each of a 2 GiB node's share |
| A limit on each holder's pending records, checked at the accept | Two writes can each take the last position on a different holder |
| **Each write takes a permit from both holders, in node order** | Chosen |

Every write that involves B and C holds one of B's permits, so the bound holds with any one node down. A
permit expires after 6 s, when the holders have resolved a dead client's records. If a holder does not
answer, the write reserves again instead of leaving another pending record on the other.

The cost is two round trips without disk I/O before the write, and a sync after it. It applies only if the
third member has no reservation and a member is full, or the third is unreachable and may have missed a new
block. Its effect on throughput was not measured here.

No finite share is exact with one-round-trip writes. C's credits end with their connection, so writes that C
had reserved can also need a write-back, after other clients have filled that space in the seconds before
resolution. [write-back-space.md](write-back-space.md) closes that case, and replaces the permits.

Seed 5311 of the next 6,000 simulated schedules (692caa2) showed that the permits were not enough. A member
that was asked again after refusing counted as covered by its zero credits, so the write took no permit. And
every write-back went to all three members, so a full one spent its share although the other two could commit.
A write-back now tries without the share first.

## Finding: a purge could bring discarded data back

Seed 5617 of the same schedules. A member confirmed a committed tombstone while its commit mark was only in
memory, and crashed. The other two purged. It returned with the tombstone pending above its committed
predecessor, which repair then copied to both. A confirmation now waits until the marks are durable.

## Power loss on virtual machines

The fault kills the processes without closing their connections, and discards the page cache and uncommitted
filesystem metadata. It keeps every direct write that has reached the virtual disk, and tears no 4 KiB block.
So it tests recovery from any point of the write path, file growth, the controllers' buffered database and the
absence of a restart deadlock. **A node that never synced an overwrite would pass.** That the syncs are present
and in the right order rests on the simulated disk, which loses and tears unsynced sectors, and on reading the
code. No physical power was cut.

The load was the highest that three unpaced recorders reached, 70 to 85 MB/s of writes including the outages.
The busiest machine used a third of its CPU, so this is not the peak of the hardware.

## Promises in the documents

| Promise | Evidence in the recorded runs |
| --- | --- |
| 1, 2, atomic blocks, hand-over, R5 | Linearizable histories |
| 3 | A full read during each step with at most one node down; no read error in any run |
| 4, `EPERM` | No refused write was ever read |
| 5, repair | A clean `fsck` and a full read at the end; the drops themselves are checked only in the simulator |
| Snapshots, clones, reverts | Compared after every catalog command |
| Rejoin without an operator | Every wiped or rolled-back process voted again |
| No leaked space | No required or unreferenced byte after all volumes were deleted |
| Not in these runs | Block status, unaligned requests, bit flips, a full filesystem, import and export, access control, controller rebuild; each has its own tests |

Reading also found three limits that the documents did not state, and now do: a gateway other than the dead one
is not fenced against its writes until it writes; catalog commands reach open connections about a second late;
and a snapshot fences a gateway that cannot reach the controllers.

## The release of 0.3.0

An independent model-run test recorded the release executable. It used fresh seeds, tmpfs, and 8 cores for four clusters at once, on a machine with a
load average near 100. The load was therefore light, and latencies mean little. No run found a lost write, a wrong read, or an error that no promise allows.

| `recorded_operations.py` | Nodes, and seed |
| --- | --- |
| `changes` | 7: 73201; 18: 73101 |
| `mixed` | 3: 73302; 7: 73203; 18: 73102 |
| `protection` | 3: 73301; 7: 73202; 18: 73103 |
| `reservations` | 3: 73303; 7: 73204; 18: 73104 |
| `reloads` | 3: 73304; 7: 73205 |
| `catalog`, `leaderless`, `growth` | 7: 73206; 7: 73305; 5: 73306 |

These 16 runs injected faults for 50 to 180 s each. They had 638,238 writes, 55,245 trims and writes of zeros, 472,267 reads, 38 `ENOSPC` and 26 `EIO`. The slowest request took 13 s.

| Process | Kills | Reboots | Of these, restored | Erased disks | Pauses |
| --- | --- | --- | --- | --- | --- |
| Nodes | 160 | 131 | 9 | 8 | 31 |
| Controllers | 82 | 56 | 2 | Only for rebuilds | 7 |
| Gateways | 42 | | | | 42 |

| `qblock-faults local` | Nodes, and seed | Result |
| --- | --- | --- |
| Default faults | 3: 73405 | Passed |
| `disks` | 7: 73402 | Passed |
| `disks` | 3: 73401 | Failed in the checker, and passed after its correction |
| `reboots` | 7: 73403; 18 in 6 racks: 73105 | Passed |
| `outages` | 7: 73404 | Passed |
| Upgrade from 410fc838 | 7: 73406 | Failed in the harness, and passed after its correction |

The six passing runs without an upgrade had 32,697 acknowledged writes, 318 writes with `ENOSPC`, 324,624 reads, and 33 power losses of nodes. Power losses dropped 4,519 unsynced sectors. The slowest request took 44 s.

| Promise | Check |
| --- | --- |
| 1: durable writes | Every read equals a model, or has a valid order, also after power losses and restarts of all nodes. Each of 1,054 unanswered blocks was wholly old or new |
| 2: no older version | The same, with a reader on another gateway, and with restarts of gateways without a leader |
| 3: two members suffice | No read error. In 18 drains, 14 of which had changes outstanding, the idle volume was read whole while one node and all controllers were down |
| 4: a refusal applies nothing | No refused write was read. An overwrite gets `ENOSPC` only after a snapshot or during a node's fault. No space stays kept once a silent gateway has returned |
| 5: only safe drops | `fsck` and a full read at the end. No required or reserved byte remains after all volumes are deleted |
| Snapshots | 21 manual, 22 scheduled and 26 mirrored ones each equal one state of their volume. 18 received streams equal the model, after restarts and with a node down |
| No guest overwrites a later writer | After 15 takeovers and 21 migrations, each write on the earlier connection failed. A migration may give no error |
| Reloads | At least 304, which may give no error |

The checks of streams and mirrored snapshots failed as expected in a control with a changed model and a wrong period.

These runs do not show the following:

- That a fault fell into the last round trips of a change, or that a node had journaled a reservation. The recorder sees neither, and the simulator has directed tests of both.
- Network partitions, a full filesystem, faults of the second site, and a real QEMU. Pauses were the only form of silence.
- That the script's `ENOSPC` for a new block came only from a full cluster. Its filler frees space once a write has waited for 4 s, so most of the refusals are from `qblock-faults`.

### Finding: the harness knew one error of a takeover

In seed 73401, a gateway was paused for 9 s and fenced from a multi-attach volume. A waiting write then got the `EIO` "another client took the volume over while it waited".
`docs/nbd.md` lists it, and the history was valid. A directed script got it in 1 of 2 rounds with a pause, and in 0 of 2 without. The harness now allows it on an export with several writers.

### Finding: a partly cleared pid file

Seed 73406 ended with `ESRCH` when the harness killed a starting process. The launcher clears a locked pid file by writing a line feed and then truncating it. In between, the file has
that line feed and the previous identifier's last digits. A polling reader saw this in 4 of 12 starts, and never without a start. That it caused the `ESRCH` is reasoning; no log shows an exit.

The harness trimmed the text, and so parsed another process's identifier. It now reads only the first line. The launcher's `read_process_id` had the same fault, and got the same change.
That is the only change to product code after these runs.
