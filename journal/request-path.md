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
`--busy-poll` on all processes comes near the targets at depth 1: reads 1.5x, and writes 1.4x, at four times the CPU time.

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

Not built, with the share of all CPU time that the profile gives them: one timer per connection instead of one per call (0.5%), decrypting
straight into the payload's buffer (1%), and encoding log frames straight into the write arena (1.5%). Leaving the third reply unread until the next
wake-up would save about 4%, but flow control measures each reply's delay.

## What limits it now

A node's thread spends half of its time in user space, where the largest items are copies (8%), the cipher (7%), checksums (4%) and allocation (3%).
A third goes to wake-ups, sends and receives, and a sixth to submitting disk requests. Each further step in this layer is worth about 1%. A large one
needs fewer wake-ups for each request, which means polling on dedicated cores, or fewer messages than rules R1 and R4 allow.
