# Why a deep closed loop yielded less than a fixed rate

## Problem

With 32 requests in flight on each of 40 volumes, the main workload wrote 256 MB/s at 5.9 disk bytes per byte. The same cluster sustained 349 MB/s at a fixed rate, with about 4.
**Decision: a node whose log cannot hold all pending patches expands the largest ones first. That raised the closed loop by a fifth to two fifths.**

Figures are from idle guests with 32 EPYC vCPUs, release builds of a40134b7 with switches, and the cluster of `bench pressure --quota 1GiB`. Variants alternated within one cluster, in phases of 1 to 3 s.
Hosts differ, so compare only within a table. A depth is the total of all volumes. `experiments/waiting-patches.patch` has the load's phases and most switches.

## The cause

A patch is pending from its accept until its commit mark, so a node's whole queue is pending. Flow control permits a queue of 50 ms, which is about 7 MB of patches. Two limits are far lower on a small node:

- Pending patches may take an eighth of the log's fixed area (R14): 2 MiB with a quota of 1 GiB, and 32 MiB from 80 GiB on. A further patch is *expanded*, which reads and writes 64 KiB.
- Beyond a partner's pending limit (R15), a write takes two phases, and its patch is logged twice.

| For each client write, with the skewed load | 324 MB/s at a fixed rate | Depth 32 | Depth 256 | Depth 1,280 |
| --- | --- | --- | --- | --- |
| Expanded patches | 0 | 0 | 0.46 | 1.55 |
| Accepts that were only persisted | 0.01 | 0 | 0.48 | 1.27 |
| Disk reads | 0.28 | 0.27 | 0.73 | 1.89 |
| Disk bytes per byte | 3.95 | 3.95 | 4.15 | 4.70 |

An equal load on all volumes is worse, because the gateways merge fewer writes. All further closed loops have that load.

## Rejected: shorter queues

Four phases each at depth 1,280, on a disturbed host. At depth 96 that cluster wrote 361 MB/s.

| Variant | MB/s | Disk bytes per byte | Requests per write | CPU, s/GB |
| --- | --- | --- | --- | --- |
| Unchanged | 210, 294, 298, 291 | 5.33 | 6.4 | 22 |
| A patch waits for the share while two others are being expanded | 191, 255, 254, 217 | 4.68 | 10.0 | 31 |
| The same in strict order, with four expansions | 180, 251, 275, 216 | 4.84 | 8.9 | 30 |
| Windows that aim at 17 ms instead of 50 | 208, 220, 287, 213 | 5.01 | 7.1 | 30 |
| At 10 ms | 209, 202, 263, 180 | 5.01 | 7.9 | 32 |
| Eight times the share and no pending limits, which breaks R14 and R15 | 367, 347, 416, 265 | 3.98 | 4.5 | 20 |

**Wrong guess: the excess should wait.** Waiting saved bytes, but frames became smaller, and the CPU time rose by a third. Presumably each member delays other writes, so that more third votes are late and need a witness round; we did not count those.
Three times the slots for pending limits changed nothing in a second cluster (294 MB/s).

A limit in the gateway would keep a write's three copies together. We did not build it: its only signal, a two-phase reply, is also the normal one on a full node.

## Kept: large patches first

Three quarters of the patches have at most 16 KiB, but they are only a quarter of the bytes. Expanding one of 4 KiB multiplies its cost, whereas one of 60 KiB costs a read and saves its write-back.
The share used to go to whichever arrived first. Now a patch of *n* pages is logged only if *n*/32 of the share stays free. The table's *margin* is that of a patch of 16 pages.

| Margin | Depth 1,280, MB/s | Bytes per byte | Depth 256, MB/s | Bytes per byte | p99 at 278 MB/s, ms: median (range) of ten |
| --- | --- | --- | --- | --- | --- |
| None | 239, 254, 221, 266, 261 | 5.35 | 334, 276, 270, 294, 343 | 4.47 | 5.6 (3.7 to 8.5) |
| A quarter of the share | 317, 332, 276, 326, 330 | 4.60 | | | |
| **Half** | 308, 290, 323, 343, 312 | 4.37 | 383, 342, 359, 344, 331 | 3.93 | 5.4 (4.1 to 17.5) |
| All | 336, 346, 290, 324, 365 | 4.28 | 415, 348, 330, 371, 378 | 3.88 | 8.8 (5.3 to 17.2) |
| All, and no pending limits | 359, 364, 355, 371, 382 | 4.01 | | | |

At depth 96 the unchanged cluster wrote 334 MB/s. With the whole share as margin, patches are expanded at ordinary load too: disk reads rose from 0.27 to 0.57 per write at the fixed rate, and with half they did not.

The rule has no state, and no patch waits. A full node keeps the former one, because an expansion takes a slot that the overwrite of a whole block may need.
Two tests in `crates/qblock-node/tests/requests/patches.rs` count the expansions.

The merged change, with fio on new clusters in the order shown and then in reverse (`benchmarks/data_paths.py full`). That build also had the first changes to commit marks.

| Writes of the main workload's sizes on 40 volumes | 0.2.0 | a40134b7 | Merged |
| --- | --- | --- | --- |
| Depth 32 on each, MB/s | 356, 356 | 313, 268 | 397, 405 |
| Its disk bytes per byte | 5.39, 5.40 | 5.64, 5.64 | 4.66, 4.66 |
| Depth 2 on each, MB/s | 422, 393 | 394, 403 | 425, 383 |

**What remains** is the pending limit, which costs about 8% at depth 1,280. A second phase that did not log its patch again would need a new log entry.

## Rejected: consecutive slots for single blocks

Random 64 KiB writes take one disk request for each copy. A block that took the slot after the previous queued one, or else began a free run, saved 10 to 35% of the requests (`g` in the patch).

| 64 KiB at 8 x 16, thousand IOPS | Unchanged | Consecutive slots |
| --- | --- | --- |
| Alternating in one cluster | 7.5, 8.9, 7.9, 8.4, 8.1, 8.2 | 9.2, 8.5, 9.3, 9.2, 9.5, 9.5 |
| Separate clusters | 8.8, 9.1, 8.5, 8.8 | 8.2, 9.1, 8.8, 8.8 |
| The render cache afterwards, MB/s | 609, 692, 688, 774 | 618, 622, 680, 654 |

The gain lasted only while the other variant left the runs alone. Random overwrites free single slots, so they use up the runs that large writes need.
One batch of blocks in flight instead of three, and frames that overlap only after their mean duration, changed neither that job nor the main workload's p99 beyond the noise.
