# What a node's handlers and background tasks add to a request

## Problem

At 2c3d2353 the nodes needed 17.4 CPU seconds per GB, against 14.5 at 965defd. A node is one thread, so each long step also delays small writes.

All figures are shares of the nodes' `perf` samples, from single runs with frame pointers, on tmpfs and a machine that was also compiling. The main workload ran at 3,000 requests
per second on e0ee2ec4. Sampling at 10 kHz inflated the CPU time, so the durations are upper bounds.

## Where the time went

| Step | Share, % | Outcome |
| --- | --- | --- |
| The threads that checked the store's paths | 8.1 | The store now checks from the kernel's caches. That took 2 to 4% on 1d0ffe17 |
| Commit marks; accepts, in the store | 4.9; 4.6 | Not changed here |
| The process's root future, which every frame woke through `wait_for_failure` | 1.5 | A failure has its own notification |
| Page checksums; decoding | 1.5; 1.3 | Not changed here |
| The handlers' own code, with moving their futures | 1.1 | Kept |
| Writing the runtime position | 0.9 | A mapping, below |
| The queue and the wait for log space | 0.9 | Kept |
| Counting the versions that a partner shares (R15) | 0.8 | A bound, below |
| Checking epochs and validating | 0.9 | Kept |
| Key locks, and spawning the tasks of suspended requests | 0.2 | Kept |

**Wrong guess.** We planned a second, synchronous path for accepts and reads without a conflict. A handler already runs inside the receive step and gets a task only if it waits.
The futures, locks and queues that such a path would remove are about 2% together, so it was not built. With 4 KiB random reads at 8 x 16, the handler's own code was also 1%.

## Changes

Their gains are at most the shares above, and neither was measured alone. On an idle machine with six nodes of 1 GiB, a build with both and the
[fewer position reports](position-reports.md) could not be told from f4faf087, which has none of them. That build was based on the earlier 9f29351e, so it lacked the gains of the store and the transport in f4faf087.

| Three runs | p99 at about 177 MB/s, ms | At about 294 MB/s | CPU, s/GB |
| --- | --- | --- | --- |
| f4faf087 | 5.2, 5.3, 5.5 | 9.0, 9.0, 8.2 | 22.9, 22.4, 22.3 |
| With the changes | 5.2, 5.0, 5.1 | 8.8, 7.4, 9.5 | 22.5, 22.8, 22.3 |

**The runtime position** usually changes only in the low bytes of its sequence. If the new record differs from the file in one aligned word, that is one store to a shared mapping, which a kill cannot tear.
Any other change remains a `pwrite`. A separate field for the sequence would never need the system call, but an earlier release would read an outdated position from that file.

**The shared versions** were counted over all groups with a pending version, for both partners of each accept, once the node's total exceeded one partner's limit.
That is the usual state under load, because the slots are divided among all partners. The latest count plus all versions added since is an upper bound, so the node counts again only if that exceeds the limit.

## Long steps

A step is a run of consecutive samples in one task.

| Task | Longest step, ms | Outcome |
| --- | --- | --- |
| Compaction | 2.6; about three per second and node over 1 ms | It now plans in short steps |
| Receiving and handling one connection's requests | 1.0 | Not changed |
| Heartbeat; planner; demotion, purges and scrub | 0.3; 0.3; under 0.3 | Not changed |
| Digest comparison, with the default number of groups | 0.4 | |
| The same with 65,536 groups on six nodes, at 1,500 requests per second (1d0ffe17) | 4.0 | Steps and requests of 64 groups instead of 512. Not measured again |

Joins, and a node that has been absent, still send 512 groups per request, because each request awaits a sync on both nodes.
A round still lists and sorts all groups that have entries in one step, and starts all partners' first requests in another.
