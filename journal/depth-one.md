# Writes at depth 1

Problem: at depth 1, writes of 64 KiB had 0.84 of the rate of 965defd against a target of 1.6, and writes of 4 KiB 0.91 against 1.1. The cause was unknown.

## The stages

`perf record` of the system calls and io_uring completions of gateway and nodes, under fio, which needs no change to either version. It ran on tmpfs, at real-time priority on a busy machine,
so it shows the order and rough size of the stages without the disk. Cells are median µs after the gateway has received the request, for the second of the three nodes.

| Event | 4 KiB: 965defd | 621b24ac | 64 KiB: 965defd | 621b24ac |
| --- | --- | --- | --- | --- |
| The gateway has sent all three requests | 60 | 54 | 224 | 89 |
| The node has received its request | 57 | 52 | 220 | 83 |
| It submits its first write | 107 | 115 | 362 | 151 |
| Its last write is complete | 166 | 168 | 496 | 296 |
| The gateway has the second vote | 201 | 210 | 566 | 316 |
| The third vote | | 272 | | 388 |
| The NBD reply | 220 | 285 | 608 | 396 |
| From a reply to the next request | 79 | 82 | 211 | 163 |

The two runs at 64 KiB met different loads, so they do not compare. The trace showed four things:

1. The reply waits for the third vote, which [certificates](certificates.md) require.
2. The check for deleted files made three system calls before a frame's submission.
3. At 64 KiB the client's time is close to the 200 µs up to which the gateway polls.
4. A single block took two durable writes in sequence.

On the idle machine, many runs did not poll at all: the gateway used 0.3 of a core instead of 1.0. A poller paused for a second when it got under 60% of its core, presumably
because this kernel places the threads of one request on the same vCPU. **Whether a run polled decided most of its rate**, and had hidden the differences between [earlier variants](disk-time.md#a-lone-block).

## Variants

fio for 1 s on an idle guest with 32 vCPUs; medians and ranges of five (4 KiB) or four alternating runs. The variants are switches in one cluster (`experiments/store-switches.patch`), built without link-time optimization.

| Variant | IOPS | p50, µs | Nodes' cores; gateway's | Disk bytes per byte |
| --- | --- | --- | --- | --- |
| 4 KiB: 965defd | 1,793 (1,514–2,037) | 528 | 4.6; 1.0 | |
| Unchanged | 1,746 (1,558–2,098) | 537 | 5.5; 1.0 | |
| A client time of 500 µs, and no pause | 1,851 (1,772–1,919) | 518 | 5.9; 1.0 | |
| **And the check after the submission** | 1,938 (1,876–2,146) | 498 | 5.7; 1.0 | |
| 64 KiB: 965defd | 764 (762–990) | 1,270 | 0.8; 0.3 | 6.2 |
| Unchanged | 771 (674–977) | 1,270 | 1.8; 0.6 | 3.2 |
| 500 µs, and a poller moves to another CPU before it pauses | 761 (618–958) | 1,294 | 1.8; 0.6 | 3.2 |
| 500 µs, and no pause; also in the rows below | 907 (838–974) | 1,059 | 3.6; 1.0 | 3.2 |
| A copy in the frame, beside the write to the slot | 955 (940–979) | 1,008 | 4.2; 1.0 | 6.2 |
| The same with one sync for both | 984 (911–1,016) | 971 | 4.3; 1.0 | 6.2 |
| **A copy in the frame, and the slot afterwards** | 1,171 (1,015–1,219) | 795 | 4.9; 1.0 | 6.2 |

## Decisions

- A poller pauses only if the machine also has at least as many runnable threads as the process has CPUs (34bc38bb). Never pausing [harms a small machine](copies-and-polling.md#busy-polling). We did not measure the new rule on one.
- A single block is copied into its frame whenever no other block is being written, and goes to its slot after the vote (2ea3177a). The threshold on the frame's duration is gone. Until the slot is durable, no frame or
  superblock proves that frame and the log keeps it, so the format and recovery are unchanged. At most two such blocks are outstanding.

The merged changes, in five alternating runs on another host. **The target for 4 KiB is met in the median, though the ranges overlap, and that for 64 KiB is missed.**

| IOPS | 965defd | 8950e675 | Merged | Against 965defd |
| --- | --- | --- | --- | --- |
| 4 KiB | 1,393 (1,362–1,946) | 1,257 (1,142–1,728) | 1,798 (1,658–1,956) | 1.29 |
| 64 KiB | 831 (778–857) | 805 (689–941) | 1,142 (1,071–1,180) | 1.37 |

A block now takes 0.3 ms more than a page, with the same one sync. We did not separate that into the three sends, the copies and the shared device.

The costs: such a client keeps more cores busy, and its blocks are written twice, as in 965defd. Proofs lag by one more frame.
