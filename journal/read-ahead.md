# Read-ahead: prefetch the payload, and confirm it at each request

## Problem

A player reads one request at a time. With 1 MiB requests it got about 290 MB/s, a quarter of what the same connection delivers at depth 16,
because each request waited for a disk read, the node's encryption, the transfer and the gateway's checks in sequence. The target was 3x.

All figures are from a guest with 32 vCPUs at a load of 60 to 120, with the cluster and fio at real-time priority. None is from an idle machine.
The data was cold in the gateway's cache. We did not control the host's cache.

## Options

| Option | Outcome |
| --- | --- |
| The holder of the attachment trusts its prefetches, and invalidates them at its own writes | Rejected without a build. A holder learns of a takeover only from a message. Until then it would return blocks that its successor has overwritten. `returns_write_of_successor_to_holder_that_has_not_learned_of_takeover` shows that. It would need a lease, and so a clock. |
| Prefetch into the block cache | Rejected without a build. The request would be each block's second read, so a single scan would count as repeated reads, create read copies and evict hot blocks. |
| A separate buffer, whose records each request confirms | Chosen |

## The design

- A prefetch is an ordinary read of one stripe through the chain, so it uses the memory cache and the rack's copies, and counts as the block's one read.
  It keeps the record and payload from each volume that it has visited (`read/prefetch.rs`).
- The request takes these as its expected records, as it does from the cache. It sends their versions to two members, who reply without payload if nothing
  has changed. A snapshot's block needs no message, under the cache's rule for loss counts and group epochs. Nothing invalidates a prefetch, and the write path is unchanged.
- The window is half of what the stream has read, and at most four stripes (`read/read_ahead.rs`). So the unused bytes are at most half of the used ones.
- A prefetch ends after 500 ms. Its failure resets the volume's streams, and the request reads for itself. An unused stripe is freed after 2 s.
- A volume with a rate limit gets no read-ahead, since no request would be charged for an unused prefetch. Charging prefetches instead of their requests would lift that.
- A random read costs a scan of eight streams and a hash lookup for each stripe, and sends no additional message.

## Results

MB/s with fio over a Unix socket, in three alternating runs of 1 s against the same six nodes. Both gateways are profiling builds: f4faf087, and that with read-ahead.

| Request, depth | Without | With | Ratio of medians |
| --- | --- | --- | --- |
| 1 MiB, 1 | 265, 316, 276 | 862, 701, 825 | 3.0 |
| 1 MiB, 2 | 579, 583, 520 | 766, 862, 842 | 1.5 |
| 128 KiB, 1 | 237, 256, 218 | 403, 337, 275 | 1.4 |
| 1 MiB, 16, which prefetches nothing | 990, 1,278, 1,179 | 1,248, 1,087, 1,012 | 0.9, within the noise |

In an earlier series the nodes had normal priority and competed with compilers. The first row was then 100, 263, 214 against 320, 362, 503.
Small requests gain least, because each still pays the round trip of its confirmation.

A release build of 965defd against that profiling build, over TCP, each with a fresh cluster and 512 MiB of random data. The exported and converted images were compared with the input.

| | 965defd | With read-ahead |
| --- | --- | --- |
| 1 MiB at depth 1, MB/s | 288, 291, 315 | 751, 659, 729 |
| 1 MiB at depth 16, MB/s | 979, 969, 1,100 | 916, 1,052, 1,056 |
| `volume export`, s | 0.70, 0.76, 0.60 | 0.67, 0.68, 0.65 |
| `qemu-img convert` from the volume, s | 0.67, 0.70, 0.67 | 0.64, 0.67, 0.60 |
| `volume import`, s | 1.99, 2.22, 2.07 | 2.50, 2.45, 2.43 |

Depth 1 is 2.5x there. The other rows miss their target of 1.3x. Wrong guess: that export would gain. It already keeps 32 requests in flight.
Import is the worst gap, with 19% more time than 965defd, part of which may be the build profile. We have not profiled it.

## What limits four connections

This is from the source, not from a profile. One worker thread serves all connections of a volume, and verifies every page's checksum and writes every NBD reply.
All connections also share the volume's 8 MiB of started reads (`MAX_STARTED_BYTES`), so four connections have no more bytes in flight than one at depth 8.
In one run that included depth 16, the gateway's counters showed 6.2 s of 17.2 s of latency in that queue. Raising the bound is the cheap experiment; its cost is the latency of other volumes.
Reads need no attachment, so other workers could serve them, except that the volume's limits, claims and unresolved writes (R5) live on its thread.

## Untested

The tail of small writes beside a prefetching reader was not measured. The bound is four running stripes per volume, less than a reader at depth 8 causes.
The random schedules read too little in sequence to be relied on for prefetches.
