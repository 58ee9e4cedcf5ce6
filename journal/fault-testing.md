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
