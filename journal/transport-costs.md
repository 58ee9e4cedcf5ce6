# The transport's copies, allocations and wake-ups

## Problem

A write of 40 KB took about 200 allocations and 550 KB of copies in user space, and 1.6 to 2 times the CPU time of the skeleton in
`experiments/roofline`. We expected much of that gap between the NBD socket and the node's handlers, in copies and allocations.
**That was a wrong guess.** The two gains came from a hash function and from a thread that should not have run.

Figures are from builds without link-time optimization, on a 32-vCPU Xeon guest that was compiling. The measured processes had
real-time priority, except in the first two profiles. Clusters were on tmpfs unless the text says otherwise.

## Where the transport's time goes

The main workload at 3,000 requests/s, as a share of the user time of all nodes and gateways:

| Work | Nodes | Gateways |
| --- | --- | --- |
| Page checksums | 1.9% | 0.8% |
| Copying a decrypted payload into its buffer, with that allocation | 2.3% | 0.3% |
| Gathering a record that spans two buffers, before its encryption | 0.1% | 0.4% |
| Copies in the store and the disk layer, and of growing vectors | About 6% | |
| All allocations | 2.1% | 0.7% |

The allocator returns the block that was freed last, so an allocation costs little more than the first access to its memory. The number of
allocations is a poor guide to the time. The system calls are still those that [the messages need](gateway-path.md#what-a-request-touches).

## Kept

**Page checksums with AVX2** (42c48e56). `xxhash-rust` selects its instructions at compile time, so it used SSE2, and hashing a payload took longer
than decrypting it. `twox-hash` detects AVX2 at run time and gives the same values: 23 to 25 GB/s instead of 13 to 15. In two separate profiles, the hash fell from
5.0% to 2.5% of the nodes' time, and from 2.0% to 1.1% of the gateways'. The cost is a second library for one hash; short inputs stay with the first.

**No network thread for small frames** (b90126be). A thread moved its links whenever it was 80% busy, which [had been measured](request-path.md#kept) only with large
writes. With small frames, the two further wake-ups, the lock and the frees on another thread cost more than the socket and the cipher that they
move. Links now move only while the mean frame has at least 4 KiB, counting both directions. We did not search for the best limit.

fio with 4 volumes at depth 16 on three nodes, each variant in its own cluster. Figures are the median ratio of seven alternating runs of 0.7 s to the
earlier rule. Two figures are two series. The gateway served the reads' payload from its cache, so their frames were small.

| Variant | Job | Requests per second | Nodes' CPU time | Gateway's |
| --- | --- | --- | --- | --- |
| Never a network thread | 4 KiB reads | 1.14, 1.01 | 0.65, 0.59 | 0.62, 0.66 |
| | 64 KiB reads | 1.10, 1.06 | 0.99, 1.02 | 0.81, 0.79 |
| | 4 KiB writes | 1.01 | 0.76 | 0.88 |
| The new rule, with the other commits up to b90126be | 4 KiB reads | 1.07 | 0.63 | 0.62 |
| | 64 KiB reads | 1.00 | 1.02 | 0.82 |
| The earlier rule, waking the thread once per scheduler pass (`experiments/deferred-wake.patch`) | 4 KiB reads | 0.91 | 0.96 | 1.05 |
| | 64 KiB reads | 0.95 | 1.02 | 0.93 |
| | 4 KiB writes | 1.06 | 0.96 | 0.93 |

The gain in CPU time is clear. That in the rate is near the noise.

## Rejected

`experiments/direct-decryption.patch` has three switches, which we changed every 0.25 s within one cluster under fio writes at a fixed rate.
Figures are the median ratio of 24 to 30 rounds, as the nodes' CPU time and then the gateway's.

| Change | 256 KiB writes | 64 KiB | 4 KiB |
| --- | --- | --- | --- |
| A switch without any effect | 1.012, 0.981 | 1.004, 0.991 | |
| Decrypting a record straight into its payload's buffer | 0.976, 1.001 | 0.998, 0.996 | |
| That, and records that start with a payload, so that neither side copies | 0.989, 0.997 | 0.992, 0.987 | |
| An encoder that reuses its buffer, with half the allocations | | | 1.015, 1.018 |

The copy itself is cheap. Its cost is the first write to memory that is in no cache, and the cipher then pays most of that instead. For one record of 16 KiB, in µs:

| Payload buffer | Decrypt, then copy | Decrypt into it | Copy, then encrypt | Encrypt from it |
| --- | --- | --- | --- | --- |
| In the cache | 1.6 | 1.4 | 1.8 | 1.4 |
| In no cache | 6.0 | 4.1 | 4.6 | 5.2 |

Direct decryption also needs `unsafe` code, because the cipher takes only an initialized buffer. We did not accept that for at most 2%.

## Open: a network thread at a lower load

A node's thread is about 65% busy at 300 MB/s, so requests queue for it. We lowered `MAX_UTILIZATION` in `rpc/src/tcp/network_thread.rs`, in a release
build of 4256dd3b on the idle guest. The main workload ran on the disk with nodes of 1 GiB, in two alternating runs. Latencies are in ms, for writes of at most 64 KiB.

| Links move from | p50 at 180 MB/s | p99 | p50 at 300 MB/s | p99 | CPU, s/GB | Saturation, MB/s |
| --- | --- | --- | --- | --- | --- | --- |
| 80% of a core | 1.50, 1.66 | 5.3, 5.2 | 1.96, 2.40 | 8.1, 8.0 | 22.1, 22.2 | 448, 450 |
| 45% | 1.73, 1.75 | 4.5, 4.4 | 2.35, 2.42 | 6.7, 7.5 | 25.1, 26.3 | 425, 421 |

The p99 was 6 to 17% lower in all four pairs, unlike in [an earlier attempt](request-path.md#rejected). That costs 14 to 18% more CPU time, a higher median
and 6% of the saturation. Two runs do not settle that trade-off, so the limit stays at 80%. Fat link-time optimization was not measured again.

## Not built

- **Decrypting into the buffer that the disk writes from.** Writes from the heap [are slower](copies-and-polling.md#rejected), and the store keeps a patch for
  seconds. A whole block could go to huge pages, which would save about 5 µs per write.
- **Encoding a message once for three members.** Each has its own credits and key. The payload is already shared, and is hashed once.
- **Slabs for calls and NBD requests.** Their allocations and moves are under 2% of the gateway's user time for 4 KiB reads.
- **One wake-up for a write's three replies.** A wake-up is the largest cost of a reply, but the gateway cannot know which socket is the last.
  Ignoring one socket until another is readable saves a third of a wake-up, for two `epoll_ctl` calls and a read.
- **Priorities within a link.** Waiting behind a large write [adds 0.2 ms](gateway-path.md#a-volumes-own-large-write) to the p99.

No other function of the RPC layer or the NBD server has 1% of a process's time. `scripts/build-optimized` remains the largest known step for such a profile.
