# Unavailable group blocks volume

Found twice, by independent model-run tests of 965defd.

## Symptom

With two nodes down, 8 MiB of reads for groups without a majority blocked every other read of the volume. The blocked requests
failed at 8 MiB per minute. Writes behaved the same.

## Cause

A request kept its part of the volume's 8 MiB of started work through all retries, and its 60 s began only after admission. Three
other queues also gave each waiter a fresh timeout: block locks, coalesced snapshot reads (180 s), and first writes without controllers.

## Fix

`quorum/src/outage.rs` records the period in which attempts found no quorum of a group.

| Queue | Rule |
| --- | --- |
| Admission | When the limit is reached, requests for unavailable groups of the volume or its ancestors stop counting, as do those behind them on a stripe. They never count again, because they may hold block locks |
| Block locks | Waiting writes run one by one. Each probes the group, and fails unapplied 60 s after the later of its arrival and the outage's start |
| Coalescing | A read stops waiting for another once the group is unavailable |
| Attachment | The same deadline, over the attempts that the controllers have not answered |

A plain deadline from arrival was rejected, because it turns overload and rate limits into `EIO`.

What remains follows from ordering or from bounded memory: a write waits for earlier writes to its blocks and for those merged with
them, a discard above 32 MiB for all earlier writes, and a request behind 64 MiB of stalled ones stays in its NBD socket.

## Tests

`outages` in the simulator's client tests, and `tests/bugs/history/unavailable_group_blocks_volume.py`. With silent instead of killed
nodes, the simulated reads fail after 66 to 71 s; before the fix the last took 316 s.

## Cost

Each started request has an entry in a map. When a group returns, its waiting requests resume together, limited by the windows.
