# The request path: its floor, and what lies above it

## Problem

At b706ca5 the main workload cost 27 CPU seconds per GB, about 1,050 µs for each write of 40 KB with its third of a read. The
target is 12, or 480 µs. On tmpfs the main figure was only 430 MB/s, because each node's thread was at its limit. We expected
that an event loop on io_uring, with one system call per iteration, would be the largest step. **That was a wrong guess.**

Unless the text says otherwise, figures are from an idle guest with 32 vCPUs: 6 nodes, 6 gateways, 40 volumes of 32 MiB, the main
workload at 7,000 requests/s on the disk, and 4 s of CPU time. Variants were switches in one binary and ran in random order, three
times. Variants without any effect gave 24.6 to 26.2 s/GB, so a smaller difference means little. The first series already had flow control
and log format 2, and the second, at edc393d, also the new write loop. Both preceded the log that borrows slots.

## Roofline

For each write with its third of a read, at b706ca5:

| | Gateways | Nodes | Least for both |
| --- | --- | --- | --- |
| Messages sent | 4.7, and 3 commit marks | 3.7 | 8.3 |
| System calls | 12 | 8 | One for each wake-up |
| Wake-ups | 3.5 | 2.6 to 3.7 | About 6 at this rate |
| Copies of the payload in user space | 3 | 3 x 4 | 3, into aligned memory |
| User time, µs | 220 | 280 | 55 for the cipher and checksums |
| Kernel time, µs | 220 | 280 | See below |

`experiments/event-loop` sends the same messages at the same rates between threads that only count bytes. It has no TLS, disk or
protocol. CPU time per write in µs, as gateways + nodes, from one run each on the shared machine while it was quiet:

| Event loop | 7,000 requests/s | 14,000 |
| --- | --- | --- |
| epoll | 206 + 140 | 173 + 120 |
| epoll with a timeout of 3 ms, as with a pending timer | 201 + 138 | 183 + 130 |
| io_uring: deferred task work, registered files, multishot receives, one system call per iteration | 196 + 135 | 173 + 123 |
| epoll, sleeping 100 µs after each iteration to collect more messages | 237 + 186 | 211 + 155 |
| The same with 250 µs | 204 + 157 | 179 + 121 |

**Kernel TCP alone costs 7.3 to 8.6 s/GB here, and io_uring does not change that.** Half of it is the wake-ups: the sender interrupts
a halted vCPU, and the receiver leaves and re-enters the idle state. The entry into a system call is not measurable beside
that. With 1.4 s/GB for the cipher and checksums and about 2.5 for submitting disk requests, the floor is 11 to 12.5 s/GB before any
protocol or storage logic. The target is therefore out of reach on this hardware, and sockets stay on tokio's epoll.

The remaining 9 s/GB of user time are spread over 1,000 functions, none of which has 2% of the total. Functions of a few
instructions, such as glibc's `__pthread_disable_asynccancel` or tokio's check for orphaned child processes, take 250 ns per call.
So a request pays for each function and heap object that it touches first after a wake-up. At
saturation, where a thread seldom sleeps, the same binary needs 18 s/GB.

## Kept

| Change | Its own gain | Its cost |
| --- | --- | --- |
| Our own TLS record layer, and one sending task for all links | 25.5, 33.5, 29.4, 38.5 s/GB against 27.2, 34.6, 31.3, 41.6, side by side on the busy machine, on tmpfs at 2,500 to 3,500 requests/s. Two more pairs were overloaded | 170 lines that own the nonces and key updates |
| A network thread for an overloaded thread | On tmpfs, saturation at 964, 866, 808 MB/s against 728, 692, 628. At 535 MB/s, p99 5.5, 6.2, 6.6 ms against 9.1, 11.2, 14.0 | 25% more CPU time while it is in use |
| Commit marks wait for a request, by their size | With half of today's longest delay: 24.7, 24.9, 25.5 s/GB against 26.1, 26.5, 25.8 | Nodes keep more pending records, and learn their partners' log positions later |
| A gateway worker polls for a synchronous client | 4 KiB reads at depth 1: 3,568, 2,762, 3,137 per second against 3,057, 2,676, 2,455 | A third more CPU time for those reads |
| Profile-guided optimization, as `scripts/build-optimized` | 22.6 and 22.8 s/GB against 24.8 and 26.5, side by side on the busy machine, on the code of b706ca5 and tmpfs | Two builds and a training run, so `cargo build` does not do it |

**TLS records.** [We had rejected this](copies-and-polling.md#rejected) for an estimated 5%. rustls offers its key schedule for kernel
TLS, so it still performs the handshake and derives every key, and the records remain standard: a test exchanges frames and key updates
with rustls' own record layer. A payload is now encrypted from its buffer straight into the thread's send buffer, and decrypted in the
receive buffer and copied once. The first version passed an invalid record to rustls twice, to obtain the alert, and hit one of its debug assertions.

**The network thread.** Sockets and ciphers take 40% of a node's thread and half of a gateway worker. Moving them permanently would add two
wake-ups to each message. A thread therefore moves its links only while it and its network thread together use more than 80% of a core, and
takes them back afterwards. We considered passing batches of reads and sends to the blocking pool instead, which needs no move between
reactors, but the busy thread would pay for every wake-up of the pool and would still handle each readiness event. The protocol and the store remain
on one thread, which is now the limit; splitting them would need a log and an index for each part, which is what several nodes on one disk give.

**Commit marks.** One timer of 20 ms used to send all queued marks, including those just queued. With many nodes nearly every mark was then
a packet, an acknowledgement and a wake-up of its own: on 60 machines a request took 15.4 to 17.1 packets, against 10.5 to 12.6 for an echo service.
Each node's marks now have a deadline of their own: 500 ms up to 32 KiB, 250 ms for a block, and 20 ms from 800 KiB. We began with 250 ms up to 16 KiB, but a
gateway sends only 2 to 5 requests per second to each of 600 nodes. Marks that free a slot on a full node still go at once.

The first version failed the test of a rollback that only a commit mark reveals. Marks also relay log positions, and we had taken their delay for a
matter of space alone. They now leave within 30 ms if another member of the group has missed the write, lags or is silent, because a rollback of
either holder would then lose it. A write that all three hold survives one undetected rollback.

On 60 machines, a8189fe then needed 16.1, 14.5 and 13.6 packets per request at 0.5, 1 and 2 GB/s, against 17.1, 16.2 and 14.0 before, on other machines.
The first two agree with the chance that a request follows in time, since the kernel acknowledges a reply anyway. The gain at 2 GB/s is small, probably
because third members are then late, which sends the marks early. One full member also still sends the marks of all nodes. Neither cause was isolated.

**Polling.** The worker polls only while one request is in flight at a time, each is answered within 400 µs, and the next follows within 200 µs. With
a limit of 1 ms, 4 KiB writes at depth 1 gained 7% (1,882, 1,615, 1,463 against 1,700, 1,499, 1,518) for 60% more CPU time, so we lowered it. Only
`--busy-poll` on all processes came near the targets at depth 1: reads 1.5x, and writes 1.4x, at four times the CPU time.
[The nodes now poll too](#polling-for-a-synchronous-client), which changed that limit.

## Questions settled

| Question | Result, s/GB | Decision |
| --- | --- | --- |
| As committed | 24.7, 24.9, 25.5; p99 7.0, 7.7, 54 ms | |
| Do the [early commit marks](lagging-member.md#cost-on-the-main-figure) cost 10 to 15%? | Without them 25.7, 24.6, 25.7; p99 7.6, 6.9, 7.3 ms | No. They stay |
| Does the allocator's cache still gain? | Plain mimalloc 26.7, 26.8, 25.7; glibc 26.5, 26.2, 28.9 | Yes, 5 to 7%. It stays |
| Does the prefault thread? | Without it 26.2, 26.1, 25.7. In the second series 27.4, 25.8, 26.7 against 26.4, 24.1, 25.4, with the higher p99 each time | It won all six rounds, by 1 to 7%, and stays. It takes 3 to 6% of a node's samples while the heap grows, so we had expected to remove it |
| Do huge pages for the heap? | Second series: 28.4, 26.4, 26.0 without; p99 46, 14, 15 ms against 10, 5, 11 | Yes |

## Rejected

| Attempt | Result, s/GB |
| --- | --- |
| Sleeping 150 µs before each wait, so that a wake-up handles more requests | 29.2, 27.4, 27.0, and 0.5 ms more latency. The timer costs as much as the wake-up that it replaces |
| Linking the 1,163 sampled functions next to each other | 26.2, 24.8, 25.3. We had blamed the instruction TLB |
| Two worker threads in each gateway instead of eight | 26.4, 24.9, 23.7. The busy volumes have a thread each either way |
| Pinning each node and gateway worker to one vCPU, which ended 9,000 migrations per second (second series) | 23.3, 25.7, 26.2 against 26.4, 24.1, 25.4. Presumably a halt leaves the caches cold even on the same vCPU |
| Optimizing for size, for fewer cache lines (second series) | 29.7, 29.7, 27.9. So instructions do count |
| One code generation unit (second series) | 28.6, 24.2, 25.5 |
| A network thread from 40% of a core, at 10,000 requests/s (second series) | 28.0, 26.5, 25.8 against 22.9, 22.5, 21.5, and no lower p99 in the two undisturbed rounds |

Not built, with the share of all CPU time that the profile gives them: decrypting
straight into the payload's buffer (1%), and encoding log frames straight into the write arena (1.5%). Leaving the third reply unread until the next
wake-up would save about 4%, but flow control measures each reply's delay.

## The redesign: a request runs to completion

The profile above was flat, so we suspected the chain of tasks, timers and notifications that each request passes, and rebuilt the
node's and the RPC layer's half without them. **That was a wrong guess too: the chain was 2% of a node's time.**

Figures from here on are from builds without link-time optimization, on 20 vCPUs of a guest whose other cores were busy. Two runs of
one binary differ by up to 25% there. To compare two binaries, we therefore ran both in one cluster, on three nodes each, and divided
the CPU times of the nodes' threads. That ratio repeats within 1%. Even and odd nodes differ by about as much.

### What a request cost

At 47b0809, with the main workload at 8,000 requests/s (238 MB/s) on the disk, a node's thread was 55% busy, and 70% under `perf`. For each
client write with its third of a read, all nodes together made 13.8 system calls (4.9 `epoll_wait`, 3.7 receives, 3.1 sends, 2.0 `io_uring_enter`),
slept 2.3 times, wrote 1.2 frames and took no page fault. The rest is by reading the code:

| For one patch on one node | 47b0809 | Now |
| --- | --- | --- |
| Tasks spawned | 1 | 0 |
| Wake-ups of tasks that wait for a sync | Each of them, at every frame | 1 for each frame, and 1 if the queue was empty |
| Timers on the caller's side | 1 for each call | 1 for each connection, reset once in a timeout's duration |
| Tree lookups for the pending version, with its commit mark | About 10 | Hash lookups |
| Copies in user space; checksum passes | 4; 2 (page and sector) | Not changed here |

| Share of the thread's samples | % |
| --- | --- |
| Sends. Half is the interrupt that wakes the gateway's vCPU | 16 |
| `epoll_wait`, with sleeping and waking | 13 |
| Submitting disk requests | 13 |
| Receives, with 2.8 for the acknowledgements of large messages | 7 |
| Commit marks in the store: 12 µs each | 9 |
| Accepts in the store | 6 |
| Compaction; sealing and writing frames | 5; 5 |
| Cipher; page checksums | 4; 1 |
| Reassembling and decoding messages | 4 |
| The router, the handlers' checks and the replies | 6 |
| Spawning and waking the requests' tasks | 2 |

### Where the slow requests wait

We recorded every turn of the event loop with its samples. No step recurs that takes over 300 µs by itself: heartbeats, digests, demotion, scrub
and page faults do not appear in the long turns, and compaction has 7 to 9% of their samples. A long turn is a batch of ordinary work. Turns over 1 ms took 2% of
the time on tmpfs and 8% on the disk. We then traced each call, at the same rate. Writes of up to 16 KiB, in ms:

| | tmpfs p50 | p99 | Disk p50 | p99 |
| --- | --- | --- | --- | --- |
| From NBD request to reply (up to 64 KiB) | 0.82 | 2.29 | 2.69 | 13.5 |
| From the first call to the second reply | 0.41 | 1.15 | 2.18 | 10.9 |
| Of that, inside the node | 0.16 | 0.57 | 1.79 | 8.4 |
| Share of the slowest writes that began within 2 ms of a 1 MiB write; of all writes | 62%; 8% | | 27%; 9% | |

**On the disk the wait for the sync is two thirds of the p99, and the node's thread at most 0.6 ms of it.** Six runs on tmpfs also had a longest
write of 22 to 24 ms, and a p99.9 of 7 to 14 ms against 2 ms for the calls. That suggests a timer of 20 ms in the gateway. The one run that traced it was
disturbed, so the cause is not known.

### Changes

| Change | Commit | Its own gain |
| --- | --- | --- |
| A call is a callback in a table. One task for each connection decodes the replies, runs the callbacks and has the only timer | c119983 | Not measured alone. The timers were 0.5% of all CPU time. It lets the gateway count votes without a task |
| A handler returns once it has changed the store. Its vote waits in a queue, ordered by log sequence, which one task sends after each sync | 485358d, 90a1c99 | CPU time 0.997 and 0.985 of that before on the disk, and 1.009 on tmpfs: within the noise |
| The reader of a large frame lets the runtime poll for I/O after each 256 KiB | 89f4de2 | Not measured alone. Before, a 1 MiB message could hide all other sockets and disk completions for about 0.6 ms, because tokio does not poll between the runs of a task that wakes itself |
| Pending versions in hash tables, no search in a full stripe or in the demotion queue | 076e3e1 | Not measured alone. The index had 4.7% of the samples |

We kept the vote queue although it saves no time: a request in flight now holds a closure instead of a task with the handler's whole future, and a frame
wakes one task however many votes it releases. There is no second path. The same `async fn` runs inline, and gets a task only when it is suspended, for a
whole block's write, a read that misses the cache, log space or a key's earlier request. Writing those waits as a state machine would save less than the 2% above.

| Rejected | CPU time against without |
| --- | --- |
| Non-temporal stores into the write arena, so that payload does not evict the index from the L2 cache (`experiments/cache-footprint.patch`) | 1.009 |
| Reading 80 KiB at a time instead of 288, for the same reason (same patch) | 1.011 |

### Polling for a synchronous client

At depth 1 the wake-ups are a third of the latency, and no change of the code between them reaches the targets. Against the release, with `--busy-poll 1500us`:

| Rate at depth 1, median of three | No polling on nodes | Nodes | Nodes and gateway |
| --- | --- | --- | --- |
| 4 KiB write | 0.99 | 1.20 | 1.44 |
| 64 KiB write | 0.85 | 1.00 | 1.06 |
| 4 KiB read | 1.15 | 1.81 | 1.84 |

[An earlier default](copies-and-polling.md#busy-polling) failed because a node polled whenever messages were frequent, also on a machine without spare cores. A node
cannot tell a synchronous client from a light open-loop load, but the gateway can. A worker that polls for such a client now sends a 16-byte hint before each
request, and polls for requests of up to 2.5 ms. A node polls while four in five of its requests are hinted and follow within 4 ms. Either stops for a second if
it gets less than 60% of a core. The main workload has no synchronous client, and in a large cluster a node sees such a client too seldom unless it is sequential.

With a limit of 1.5 ms in the gateway and a share of 90%, requests per second and CPU time per request:

| | Release | Before | With hints | CPU, µs, before; after |
| --- | --- | --- | --- | --- |
| 4 KiB write | 1,157, 979, 1,359 | 1,191, 1,207, 1,320 | 2,004, 1,655, 1,883 | 866; 3,172 |
| 64 KiB write | 839, 917, 886 | 760, 725, 706 | 699, 715, 740 | 1,401; 1,719 |
| 4 KiB read | 2,153, 2,248, 2,077 | 3,498, 3,310, 2,338 | 2,539, 4,016, 4,153 | 451; 1,571 |
| 4 KiB write, all processes on 8 vCPUs | | 748, 720 | 887, 940 | 897; 786 |
| The same on 4 | | 1,113, 1,331 | 1,086, 1,353 | 651; 703 |

**The cost is 3.5 times the CPU time for that client, taken from idle cores.** Writes of 64 KiB took about as long as the limit, which is why we raised it.

**On an idle 32-vCPU guest that gain mostly did not appear.** Release builds of b706ca5 and 0f48bca, alternating: 4 KiB writes 1,292, 1,374, 1,499 against
1,639, 1,642, 1,849; 64 KiB writes 904, 1,013, 864 against 1,014, 1,119, 1,358; 4 KiB reads 2,211, 2,483, 2,524 against 3,079, 2,409, 2,711. By their CPU time, the
processes polled for the 64 KiB writes and hardly at all for the others. We suspect that this kernel, which packs a light load onto few vCPUs, puts woken threads on a
poller's vCPU and so ends its polling, but could not reproduce that. Pauses that we logged had shares of 10 to 30% on 8 vCPUs, and once 80% on 20, so we lowered the limit to 60%.

With that limit, on the first guest while it was nearly idle, 4996379 reached 1.45 times the release's rate for 4 KiB writes, 1.92 for 4 KiB reads and 0.87 for 64 KiB
writes, at 4.5, 3.7 and 1.7 times its CPU time. A lone block is written twice, to its slot and to the log: 6.5 disk bytes per byte against 3.2. The runs are
`fio-4996379.csv` and `fio-b706ca5-second.csv` in `benchmarks/results`; a few compiler processes overlapped one run of each. The files named `disturbed` have an
earlier series that shared the disk with a test suite, and count for nothing.

### One node's ceiling

`qblock bench pressure --nodes 3 --racks 3 --fill 60% --directory /dev/shm --rate 7000`, where every node stores every write and tmpfs stands in for a disk of its own.
The candidates include the changes to the store, the gateway and flow control of the same days.

| | Saturation, MB/s | Nodes' CPU at 7,000 requests/s, s/GB |
| --- | --- | --- |
| Idle guest: b706ca5 | 366, 446, 452 | 13.9, 13.6, 14.6 |
| 0f48bca | 716, 666, 703 | 14.8, 12.9, 12.7 |
| Busy guest: b706ca5 | 482 | 13.2 |
| 47b0809, which has the network thread | 645 | 12.2 |
| 90a1c99 | 835, 761 | 11.6, 12.3 |

A second run of b706ca5 on the busy guest was ended by our limit on the series' duration.

## What limits it now

Half of a node's time is in the kernel, in the four rows at the top of the profile, and a quarter in the store, mostly in cache misses. The RPC layer and
the handlers together have a tenth. The main figure is limited by the latency of a sync, and not by this path. A large step in CPU time needs fewer wake-ups for
each request, which means polling on dedicated cores, or fewer messages than rules R1 and R4 allow.
