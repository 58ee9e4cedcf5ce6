# Where the CPU time goes, and why the node stays one thread

## Problem

At 8c19da7f a node's thread was 65 to 70% busy at 300 MB/s, and the cluster needed 1.5 times the skeleton's CPU time. The targets were
0.65 times the CPU time of 0.2.0, and 1.5 times its saturation. We planned a state thread without per-byte work or system calls. **The measurements refuted that plan.**

Unless the text says otherwise, figures are from idle guests with 32 EPYC vCPUs at 2.45 GHz, and `bench pressure` on nodes of 1 GiB on the disk.

## By stage

`experiments/roofline/scripts/profile.py` on 8c19da7f at 297 MB/s, one run without link-time optimization. Figures are for each client write of 40 KB with its third
of a read, over all nodes and all gateways. The guests have no cycle counter, so cycles are time at the nominal clock.

| Stage | Nodes, µs | Gateways, µs | Both, thousand cycles | Share, % | Skeleton, µs |
| --- | --- | --- | --- | --- | --- |
| TCP sends, with the wake-ups that they cause | 77 | 133 | 513 | 22 | 387 for all kernel rows |
| TCP receives | 33 | 31 | 156 | 7 | |
| Waiting: epoll, timers, switches | 34 | 36 | 171 | 7 | |
| Submitting disk requests | 54 | | 132 | 6 | |
| Checking the store's paths | 17 | | 42 | 2 | |
| Interrupts, page faults, other kernel time | 29 | 17 | 112 | 5 | |
| Cipher | 52 | 59 | 271 | 12 | 131 with checksums |
| Checksums | 19 | 3 | 54 | 2 | |
| Copies in user space | 36 | 21 | 139 | 6 | 9 |
| Store: commit marks 32, accepts and reads 28, frames 17, compaction 16, ring 3 | 96 | | 235 | 10 | 29 for all further rows |
| RPC: links, encoding, calls, flow control | 50 | 41 | 222 | 9 | |
| Handlers; the client's logic | 17 | 53 | 171 | 7 | |
| NBD session; tokio | 17 | 40 | 139 | 6 | |
| **Total** | **530** | **433** | **2,355** | | **555** |
| System calls; context switches | 20.4; 2.3 | 14.2; 3.6 | | | 19.4; 8.1 |

The skeleton's column is an earlier profile at 240 MB/s on another such guest. In this series the host's disk stalled under it.

**The limit.** The target is about 610 µs. The kernel, the cipher and the checksums take 594 here, for the fewest messages that R1 and R4 allow.
Per-byte work (receives, cipher, checksums, copies) is 26% of a node's thread.

**Saturation is the disk's.** At 367 MB/s the busiest node's thread used 72% of a core and the busiest gateway thread 33%, while the disk had 48 requests
queued and completed 41,000 per second, with 1.54 GB/s of writes. On tmpfs the same build reached 745 MB/s, on a busy Xeon guest.

## Rejected: a state thread without sockets, ciphers or submissions

Two switches give an upper bound without the redesign (`experiments/offload-switches.patch`, on 32cbd534). One keeps a node's links on its network threads, and the other
submits disk requests through a kernel polling thread. They alternated every 1.2 s in one cluster at 240 MB/s, with 11 samples each. All variants polled for I/O after 7 tasks.

| Variant | Node's thread, % of a core | p50, ms | p99, ms: median (quartiles) | CPU, nodes + gateways, s/GB |
| --- | --- | --- | --- | --- |
| One thread | 52 | 2.01 | 7.0 (6.7 to 9.0) | 13.5 + 10.3 |
| Links on other threads | 42 | 2.29 | 6.7 (6.0 to 7.7) | 17.8 + 10.8 |
| That, and polled submission | 35 | 2.24 | 6.4 (5.6 to 6.7) | 41.4 + 10.9 |

The network threads relieved the nodes' threads of 2.5 s/GB and added 4.3 to the total, because each hand-over is a wake-up. At best the p99 falls by a tenth, for a higher median and 1.2 to 2.2 times the CPU time.
An earlier series of this experiment met a host whose disk stalled for seconds, and gave no latencies.

## Kept

| Change | Its own gain | Its cost |
| --- | --- | --- |
| ring's AES-GCM on processors with vector AES but without AVX-512 | 7% of the CPU time: 13.5 + 10.3 s/GB against 14.5 + 11.2, as a fourth variant of the series above | A second cryptographic library, and one test of the processor |
| One lookup for all paths of the store while its directory is unchanged | 3 system calls for each frame instead of 12. At most the 2% above; the series that measured it alone was the stalled one | A rule about timestamps, which applies only on four local filesystems |
| Fat link-time optimization with one code generation unit, in `scripts/build-deb` | 4 to 8% in four pairs of concurrent clusters on tmpfs: 33.3 and 31.9 s/GB against 36.3 and 33.2, and on the busy Xeon 47.4 and 36.6 against 51.4 and 38.2. Separate clusters on the disk showed no difference | The build took 16 minutes on the busy Xeon, about half of them on one core, so `cargo build --release` stays with thin optimization. [The package later returned to it too](closed-loop-writes.md#link-time-optimization) |

**The cipher.** The table gave it 2.4 GB/s, where we expected 8. AWS-LC 0.48 has a vector implementation only for AVX-512, which these processors lack, and ring 0.17.14 only for AVX2.
ring encrypts only in place, so its figures include a copy. For one record of 16 KiB, in µs:

| | EPYC: AWS-LC | ring | Xeon with AVX-512: AWS-LC | ring |
| --- | --- | --- | --- | --- |
| Decrypt | 4.2 | 2.2 | 1.9 | 3.1 |
| Encrypt from memory that is in no cache | 5.0 | 3.1 | 4.1 | 5.9 |
| Encrypt one cached buffer | 4.0 | 7.5 | 1.9 | 3.1 |

So neither library can serve alone. We attribute the 7.5 to `rep movsb` between buffers at nearly the same page offset, but did not confirm that.

**The paths.** Deleting or renaming a file changes its directory's change time. The node trusts an unchanged time only after it has checked each file at least 3 s after first seeing that time,
because two changes can share a timestamp. The first commit broke builds without the allocator feature, in which `libc` was optional.

## Without gain

| Attempt | Result |
| --- | --- |
| Ordering the 2,072 sampled functions at link time, for about 700 pages of hot code instead of 1,300 | 51.3 and 44.0 s/GB against 50.0 and 45.0, in concurrent clusters on tmpfs on the busy Xeon |
| Pinning the nodes; also the gateways' workers | 23.7 and 24.5 s/GB; 23.0 and 23.7; against 24.6 and 24.4. The p99 ranged from 4.4 to 10 ms without an order |
| Copies without `rep movsb` (`GLIBC_TUNABLES`) | 35.9 and 33.5 s/GB against 36.3 and 33.2, in concurrent clusters on tmpfs |

A committed profile for profile-guided optimization was not built: one new feature of a dependency renamed two thirds of the hot symbols.
Waking a gateway only for a write's last reply would save at most 4% by the table, and needs our own event loop.

## What stands in the way

A request's CPU time is mostly its wake-ups, its passes through TCP, and the cold caches after them. No stage of our own code has more than 6%.
Reaching 0.65 needs fewer messages for each write, or a transport that bypasses the kernel. Saturation needs fewer disk requests and bytes.
