# Read copies and boot storms

## Problem

Thousands of clones read the same few stripes at the same time, and a stripe lives on three nodes.

## Measurements

`keeps_node_load_within_twice_mean_in_boot_storm` in `crates/qblock-sim/tests/client`: 100 clones on
4 clients read the same 16 blocks in step, on 16 nodes in 4 racks. Times are virtual, with 1 to 2 ms
per message. One run each, which is deterministic.

| Variant | Requests to the busiest node | Mean per node | Ratio | Duration |
| --- | --- | --- | --- | --- |
| As built | 352 | 250 | 1.4 | 132 ms |
| Without coalescing of concurrent reads | 1,273 | 445 | 2.9 | 104 ms |
| Without reading clone and parent concurrently | 384 | 257 | 1.5 | 179 ms |

Wrong guess: a memory cache and rack copies are enough. Clones that boot together all ask before the
first reply has filled any cache. Readers of a snapshot block now wait for a running read of it, at
most twice. The simulator's nodes have no CPU limit, so its durations show only the cost of that wait
and not the gain. What remains is mostly the two record reads in each clone's own group, which the
placement hash spreads.

The concurrent parent read wastes a request when the clone has the block. It is made only for a
single block, and only if the handle's previous read fell through.

## Other choices (reasoning)

| Question | Rejected | Built |
| --- | --- | --- |
| When to copy | On the first read: an export would write a copy of every block. | After 3 reads of one version. An overwrite restarts the count. |
| Which node | The least loaded: each client would create its own copy and know only that one. | Rendezvous hashing per block over the rack, so clients find each other's copies and a stripe is spread. |
| A busy or slow copy node | Always use the copy: with one node per rack, that node serves all hot payload. | Use the members while it has 16 more pending calls than they do, or after the hedge delay. |
| Head blocks in memory | Never. | The requested pages from the second read of one version, and the whole block after 12 (see `cpu-and-wake-ups.md`). A quorum still confirms the version on every read, so only the payload transfer is saved. |
| Hot blocks exceed the memory | Fetch the whole block on each miss: 16 times the bytes for 4 KiB reads. | The count restarts when a block enters memory, so at most every third read of a snapshot block is a whole one. |

## First reads in a boot storm

On real processes the busiest of 100 nodes sent 2.2 times the mean bytes, although requests were even. A
block counted as hot only from a gateway's second read, so the first read of each of 30 gateways went to a
member: 57% of all bytes. Members hold whole stripes, which are 16 times coarser than the copies.

| Option | Result |
| --- | --- |
| Spread first reads over all three members | Rejected by reasoning: two thirds of the reads that stay in the rack would leave it |
| Ask the copy node first, then a member | Rejected by reasoning: gateways that boot together all miss |
| Predict hot blocks per snapshot, and let the copy node fetch them | Built in `12f2399` |

Every three repeated reads in a snapshot let one unknown block count as hot, so an export still creates no
copy. The gateway reads only that block's record from the members, and its payload from the rack's copy
node. That node fetches the block once for all who ask. The benchmark counts these transfers as load too.

One run each, on one 8-core machine. It is CPU-bound there and covers only about 300 blocks, 15 for each
copy node, so chance alone gives a ratio near 1.7.

| Gateway memory | Version | Busiest node / mean bytes | During demotion | Bytes from nodes | Across racks |
| --- | --- | --- | --- | --- | --- |
| 1 GiB | Before | 3.53 | 3.46 | 1,018 MiB | 243 MiB |
| | First attempt | 2.67 | 1.97 | 1,010 MiB | 220 MiB |
| | As built | 2.07 | 1.84 | 663 MiB | 72 MiB |
| None | Before | 4.59 | 7.55 | 5.9 GiB | 1.6 GiB |
| | As built | 3.70 | 4.43 | 5.3 GiB | 0.6 GiB |

The first attempt asked `Store::has_payload`, which does not see cached copies, so the copy node fetched the
block again for every gateway. We noticed because one run reported more copies than there were blocks in all
racks. The test now has a client that arrives late.

## Short boot storms

Up to 48492f0, runs of `bench boot-storm` that covered about 300 blocks had a busiest node at 1.8 to 2.4 times the mean in bytes, and one
of 50 blocks had 8.5. We have not repeated them.
