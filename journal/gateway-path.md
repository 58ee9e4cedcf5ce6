# The gateway's request path: replies drive it, and what is left of its tail

## Problem

At 47b0809 the gateways took 11 of the 25 CPU seconds per GB of the main workload, and the p99 was 3 ms or more even on tmpfs. An
[earlier profile](request-path.md) was flat, so we counted what a request touches, and traced every write.

Figures marked *idle* are from an otherwise idle guest with 32 vCPUs. *Busy* ones had 20 vCPUs of a guest whose other 12 were compiling,
which tripled the tail. Small writes are those of at most 64 KiB.

## What a request touches

For a 4 KiB request with its block free. The first six rows are counted in the source, and the last two with `perf stat` at 300 requests/s.

| | Write before | After | Read before | After |
| --- | --- | --- | --- | --- |
| Tasks spawned; channels | 1; 1 | 0; 0 | 0; 0 | 0; 0 |
| Boxed futures | 3 | 1 | 2 | 0 |
| Timers | 3 | 0 | 3 | 1, for the hedge |
| Polls of the request's futures | 4, and 2 in the NBD session | 2 | 3 | 2 |
| Tree insertions | 3 | 1 | 0 | 0 |
| Messages to nodes | 3, and 3 commit marks in later packets | The same | 2 | 2 |
| System calls | 11.2 | 11.0 | 9.1 | 9.2 |
| Context switches | 3.2 | 3.2 | 3.0 | 3.1 |

The system calls were already the least that epoll allows: one wait for each wake-up, and one call for each message. Wrong guess: that
each hedge timer makes tokio write to its eventfd. There are 0.02 such writes per request. A write's payload is not copied in user space,
except by the cipher. The number of allocations hardly changed: the callbacks replace the boxed futures.

## The design (2adff63)

- `quorum/src/collector.rs` is the one collector of votes, for reads, writes and resolutions. The connection's task stores a reply there.
  The first of two needed votes wakes nobody, and the third settles its round in a callback.
- A call that needs more than one round trip continues in a task: a node that lacks an epoch, or a whole block instead of a patch. That code is
  the same as before, so no rule is written twice.
- A write runs in the NBD session's task, and moves to one of its own only if its future is dropped or it waits for the volume's limits.
- Block locks end at the quorum, before the wait for a lagging member.

We kept the retry loop as an `async fn`, which the compiler turns into a state machine. Writing it by hand would have saved the two remaining
polls, and duplicated the staging and retry rules or turned them into callbacks.

**The gain is small.** 010641a against 2adff63, *idle*, in four alternating runs. The host took CPU time from the runs in parentheses.
The fio jobs ran for 1.5 s on one volume on the disk. The timers of the calls had already gone in c119983, so that gain is not included.

| | Before | After |
| --- | --- | --- |
| Gateways' CPU time at 12,000 requests/s on tmpfs, s/GB | (11.4), 9.9, 9.6, (10.5) | (10.5), (10.0), 9.2, (10.4) |
| Its p99, ms | (7.7), 3.3, 3.8, (4.0) | (5.7), (4.1), 3.1, (4.3) |
| 4 KiB reads at depth 64, thousand per second | (45.6), 50.4, 50.2, (50.4) | (53.5), (51.7), 62.9, (57.5) |
| 4 KiB writes at depth 64 | (18.3), 29.9, 29.6, (25.9) | (26.2), (28.0), 33.8, (27.5) |
| 4 KiB reads at depth 1, per second | (2,427), 2,830, 2,844, (2,217) | (2,840), (2,323), 3,415, (2,938) |
| 4 KiB writes at depth 1 | (1,301), 1,344, 1,323, (1,242) | (1,235), (1,271), 1,558, (1,216) |
| 64 KiB writes at depth 1 | (694), 808, 820, (705) | (711), (738), 866, (695) |

Only the reads at depth 64 lie outside the earlier range, with a median 10% higher. The one undisturbed run suggests 5% less CPU time on the main
workload and 14% more writes at depth 64, but the medians show no change in CPU time. We had expected 10 to 15%. The flat profile is the cost of
the first touch after a wake-up, and the number of wake-ups did not change. We did not measure the parts of the commit separately.

The new order of wake-ups exposed an old fault under the wire fuzzer. A round that was stalled by one refusal and then failed by the next
was repeated without any delay. It now takes its backoff.

## The tail

A trace of each write's phases, on tmpfs at 383 MB/s, *busy*, excluded most suspects. Of the small writes, 0.03% read a base version, and none
was staged, took two phases or was repeated. A flush waits for nothing. Each hot volume has its own worker, at a quarter of a core. From its block
lock to its first send, a small write takes 9 µs, and 70 µs at p99.

### Rejected: a second version in flight

In that trace 6.7% of the small writes waited more than 0.2 ms for their turn, and they were half of the slowest 1%. So we built
`experiments/successor-patches.patch` (on 2adff63). A small write to a locked block is sent at once, as a patch of the same committed base with the
pages of both writes. The earlier write then never retries, and members keep the base while such a patch is pending. Its six tests pass and
detect its seven mutants. About 8,000 random schedules passed before one did not end, which we did not diagnose.

**It gains nothing.** *Idle*, with the variant switched every 0.5 s within a run, three runs each:

| | Writes that wait for a lock | p99 at the client, ms |
| --- | --- | --- |
| tmpfs, 356 MB/s, without | 0.9% | 4.03, 3.10, 3.06 |
| With | 0.1 to 0.2% | 3.70, 3.05, 2.90 |
| The same with 16 load threads, without | 0.9 to 1.1% | 3.13, 3.08, 3.10 |
| With | 0.2% | 3.30, 3.22, 3.20 |
| Disk, 222 MB/s, without | 0.8 to 1.9% | 4.68, 158, 3.98 |
| With | 0.2 to 0.9% | 5.68, 57, 3.77 |

The 6.7% came from the busy machine. The share grows with the latency, and it included the time until the write's task started. The workload predicts
the true value: two writes of a volume start at the same offset with probability 0.014, and 900 writes/s hold a lock for 0.7 ms each, which gives 0.9%.
We should have done that arithmetic before building.

### A volume's own large write

In those runs, 3.3% of the small writes started during a 1 MiB write of their volume, and they were 53 to 71% of the slowest 1% (more in the stalled run). After
[flow control](flow-control.md) stopped queueing this workload (4d80e01), one run on tmpfs at 297 MB/s gave this, in ms:

| Small writes, by the time since their volume's last 1 MiB write | Share | p50 | p99 | p50 of the generator's own delay |
| --- | --- | --- | --- | --- |
| Under 0.25 | 0.17% | 2.32 | 3.77 | 0.55 |
| 0.5 to 1 | 0.30% | 1.66 | 4.31 | 0.11 |
| 1.5 to 2 | 0.30% | 0.97 | 2.05 | 0.07 |
| Over 5 | 97% | 0.69 | 1.72 | 0.07 |
| All | | 0.70 | 1.91 | |

So all waiting behind such a write, in the generator, the NBD socket, the link and the node together, adds 0.2 ms to the p99. We did not build priorities within a link or
change the generator. The same binary and rate on the disk gave a p50 of 6.4 ms and a p99 of 35, with 0.1% of the calls at a window.

## What limits it now

The main figure is limited by the disk path. The gateways' CPU time, on tmpfs at 385 MB/s, *busy*:

| Part | Before | After |
| --- | --- | --- |
| Kernel | 50% | 52% |
| Cipher and checksums | 6.5% | 6.3% |
| tokio | 7.4% | 6.1% |
| RPC layer | 5.3% | 5.1% |
| The client's write path | 5.2% | 4.0% |
| `memmove` | 2.3% | 2.6% |

Two fifths of the kernel's time are wake-ups. No other function of ours reaches 1%. The kernel and the cipher alone take over 5 s/GB in the
gateways, so 12 s/GB for all processes needs fewer messages, not less code.
