# CPU time, wake-ups and the read path

## Problem

At the baseline (f6c136c) the main workload cost 47 CPU seconds per GB at low rates, and nothing had
been profiled. `perf` on 0d0831f, on a busy 32-core virtual machine, gave flat profiles:

| Share of samples | Gateway, 4 KiB reads | Gateway, 64 KiB writes | Nodes, 64 KiB writes | Nodes, 4 KiB writes at depth 1 |
| --- | --- | --- | --- | --- |
| Kernel | 46% | 50% | 37% | 52% |
| of which context switches and wake-ups | 13% | 8% | 10% | 27% |
| glibc's allocator | 8% | 7% | 11% | 4% |
| `memmove` | 3% | 8% | 11% | 1% |
| AES-GCM | 1% | 6% | 5% | 1% |
| CRC-32C | under 1% | 1% | 1% | under 1% |

Wrong guess: encryption and copies dominate. The cost follows the number of messages and wake-ups.
A read at depth 1 took about 200 µs of the gateway's CPU time for 8 or 9 system calls and 3 context
switches. The machine has no performance counters, so we could not confirm the likely cause, cold
caches after each sleep.

The least work per request, by counting:

| Request | Messages, NBD included | Wake-ups when idle, without the disk's | Bytes encrypted or decrypted |
| --- | --- | --- | --- |
| Write of `n` bytes | 8, and 3 commit marks | 8, and 4 for the marks | `6n` |
| Read of `n` bytes | 6 | 6 | `2n`, or none from the gateway's memory |

## Experiments

One release binary of aed6e38 with a temporary switch for each variant, on an idle machine. The
cluster was restarted for each variant, so the figures include its handshakes. The variants ran in a
fixed order, and later ones tended to be slower at writes and faster at reads: differences under 10%
mean little. Cells are three runs. The switches were not kept.

| Variant | 4 KiB write at depth 1, p50, ms | Its CPU, s/GB | 1,600 writes/s of 64 KiB, CPU, s/GB | 64 KiB at 8 x 16, CPU, s/GB |
| --- | --- | --- | --- | --- |
| As committed | 0.91 / 0.88 / 1.11 | 321 / 293 / 409 | 24.4 / 26.1 / 26.8 | 11.0 / 11.7 / 11.7 |
| glibc's allocator | 0.81 / 0.80 / 0.93 | 297 / 292 / 339 | 23.2 / 26.0 / 26.7 | 11.2 / 12.1 / 12.8 |
| Commit marks on a 2 ms timer | 0.97 / 0.99 / 0.99 | 381 / 379 / 397 | 26.3 / 29.9 / 27.6 | |
| Payload decoded without a copy | | | 26.1 / 27.0 / 27.3 | 12.0 / 12.3 / 12.9 |
| `LocalRuntime` | 0.92 / 0.93 / 0.95 | 339 / 345 / 360 | 24.4 / 25.9 / 26.5 | |
| Polling for 100 µs after each message | 0.91 / 1.17 / 1.17 | 378 / 488 / 488 | 26.1 / 28.1 / 29.6 | |

| Variant | 4 KiB Zipf reads from cold caches, thousand IOPS | The same at 64 KiB |
| --- | --- | --- |
| Before the two read changes | 125 / 118 / 115 | 65 / 53 / 57 |
| With the limit on read copies | 144 / 125 / 120 | |
| With the page cache too (as committed) | 136 / 137 / 116 | 66 / 69 / 65 |
| Minimum hedge delay of 20 ms instead of 3 | 153 / 138 / 138 | |
| Polling for 50 µs after each message | 151 / 143 / 148 | |
| `LocalRuntime` | 135 / 138 / 161 | |
| No preference for the own rack | 132 / 137 / 161 | |

"Side by side" below means clusters that ran the same job at the same time on the busy machine,
compared by CPU time per request.

## Kept

| Change | Its own gain | Its cost |
| --- | --- | --- |
| Commit marks precede the next request to their node | 16% of the CPU time at depth 1, and 5% at 1,600 writes/s | An idle client's marks wait 20 ms instead of 2, unless a member is full |
| mimalloc | 3% at saturation. A node's anonymous memory after load was 41 MB against 165, and 19 against 60 (side by side) | In a process that had just started, p50 at depth 1 was 0.1 ms **higher**; it takes about one page fault per request while it grows. 5 MB more per node |
| The gateway caches a head block's requested pages from its second read | 15 to 19% of the nodes' and 7 to 16% of the gateway's CPU time per warm Zipf read (side by side) | The cache fills sooner, and a scan with small reads evicts hot pages |
| At most 64 read copies of head blocks per second and client, after a burst of 512 | 6% more IOPS from cold caches, which is within the noise; nothing once warm | A large hot set reaches the rack more slowly |
| `LocalRuntime` instead of a `LocalSet` | 2 to 11% in eight side-by-side figures; not visible on the idle machine | The simulator still uses `LocalSet` |
| A read hedges after at most 25 ms instead of 100 | Not measured alone. With it, the longest read beside a slowed node took 12 ms | More third requests when the mean latency exceeds 6 ms |

mimalloc was the largest item in the profile, and we expected 10%. Most of those samples were
probably cache misses on new memory, which any allocator pays.

## Rejected

| Attempt | Result |
| --- | --- |
| Decoding payload as slices of the frame | No gain, and a cached page would keep its whole frame alive |
| Polling instead of sleeping | Writes became slower and cost a half more CPU time at depth 1. Reads gained 9%, which the order of the variants can explain |
| Huge pages for the heap | 0 to 9% side by side, but an idle node grew from 7 to 16 MB and a gateway from 5 to 53 MB |
| The program's code in private huge pages | 5 to 30% **more** CPU time, presumably because processes no longer share it in the L3 cache |
| Reading from members whose connections already have unsent frames | No gain in the gateway, side by side |
| A longer minimum hedge delay, which avoids programming a timer | No consistent gain side by side |

Not tried: another TLS provider (the cipher is at most 6%), fat link-time optimization, and fewer
gateway threads (reads saturate all eight). aws-lc spends about 400 million instructions at each
process start on its jitter entropy source; we left that on.

## What limited the targets at 369344a

[write-latency.md](write-latency.md) continues from here.

- **Zipf reads.** R4 requires two votes for every read of a head block, even from the gateway's
  memory. A read costs about 45 µs in the gateway and 40 µs in the nodes, so 14 busy threads give about
  150,000 per second. One confirmation per node for a batch of cached reads is the next step.
- **CPU per GB.** A 64 KiB write costs about 700 µs in four processes, and the target is 290.
- **The longest write.** With 128 writes of 64 KiB in flight the shared disk is saturated and the median
  is 18 ms or more. The longest write without any failure was 68 ms, against 74 to 84 ms with one
  (309701a). One stall was found by reading: in a group with a full member, a write that
  needs a missed-block permit waited for a paused holder until the call timed out. The permits
  [are gone](write-back-space.md).
- **Copying an image in** is the slowest of the other paths relative to its limit: 180 MB/s with
  `qemu-img convert`, which keeps one write in flight, and 284 MB/s with `volume import` (309701a). The
  nodes extend and zero their files at the same time. When a fill outruns that growth, the gateway also
  resends about a quarter of the blocks, probably because the third member's accept overtakes its
  waiting stage. Neither was fixed.

## One round trip against stage-then-accept, on loopback

Same runs as above, with `gateway run --staged-writes`.

| Job | One round trip | Staged |
| --- | --- | --- |
| 4 KiB at depth 1, p50, ms | 0.91 / 0.88 / 1.11 | 1.02 / 1.25 / 1.34 |
| 1,600 writes/s of 64 KiB, p50, ms | 1.99 / 2.38 / 2.21 | 2.47 / 2.83 / 3.29 |
| 64 KiB at 8 x 16, IOPS | 7,299 / 7,379 / 7,173 | 6,958 / 6,737 / 5,477 |
| 64 KiB at 8 x 16, CPU, s/GB | 11.0 / 11.7 / 11.7 | 12.8 / 13.3 / 15.8 |

Staging adds no disk write, so we expected it to be nearly free on loopback. Its six messages add
0.3 ms at depth 1 and 14% to the CPU time. One round trip won every run and stays the default.

The main workload gave no usable latencies: three pairs on the busy machine were overloaded, and three
on the idle one exceeded a timeout of 14 s that we had set too low.

## A fault in the benchmark

fio 3.33 ends a verifying read job after one volume size, even with `time_based`, and reports success.
The first read figures therefore came from cold caches, and some from a fraction of a second. We
noticed only because an instruction count was the same for a short and a long run. `loops`, `io_size`
and `filesize` do not help. Timed reads now run without fio's verification, and a verifying run follows.
