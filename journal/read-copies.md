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
