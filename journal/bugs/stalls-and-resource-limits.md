# Stalls and resource limits

Found by a model-run review of the journal of 965defd.

## Symptom

Stalls of seconds with 1,000 nodes and on a large node; a request of 77 s; gateway memory and repair debt above their limits; two rare failures.

## State

| Report | Result | Test |
| --- | --- | --- |
| A write p99 of 5.9 s with 1,000 nodes | [Their one shared disk](../studio-time.md#1000-nodes-on-one-machine): 7 ms on tmpfs | None |
| Stalls on a node with 60 million copies | Slowness. Not run again: it takes 35 GB and an idle machine | The store's `large_table` covers the simulated cause |
| Gateway memory | No growth: 240 connections to 24 volumes sent reads and writes of 256 KiB without a limit for 96 s, and 12 samples were 664 to 674 MiB (debug build of b1461b5, busy machine). The earlier 3 GiB was [the cache and the allocator](../waits-behind-slow-members.md#a-gateways-memory-at-tenfold-overload). [Block status requests](block-status-exhausts-memory.md) were another cause, and are fixed | None |
| QEMU did not reconnect over TCP | Not reproduced: none of 133,327 connections stayed half-open over 280 kills of a gateway that was accepting them | None |
| Too many sets of excluded groups | Reproduced; [fixed later](floors-exhausted-by-many-volumes.md) | See below |
| A request of 77 s | Fixed | See below |
| Repair debt | Reproduced; bounded | Expects the excess |

## More sets of excluded groups than fit

A node stores [each set of groups](../unclean-detach.md#floors-beside-groups-without-a-majority) in which it could not raise a floor. Once those sets fill their share of the journal,
floors are no longer merged, and reads of unwritten blocks get `FloorOutOfSpace` in groups that have a majority. The smallest real node holds at least 16 sets.
`floors::reads_groups_with_majority_after_more_outages_than_excluded_sets_fit` shows it on a simulated node that holds one.

No fix was tried then. A reader could resolve each key instead, but that takes a row per unwritten block, which a full node lacks.

## A request of 77 s on a full cluster

The original run was not repeated. The simulator showed one way in which such waits arise: each refused write kept its part of the volume's
8 MiB of started work while it waited. With 64 MiB of them queued, the last `ENOSPC` and an overwrite both took 24.6 s instead of 3 s and milliseconds.

A write for which no node expects space now [stops counting](unavailable-group-blocks-volume.md). Test:
`outages::overwrites_block_on_full_cluster_while_queued_writes_are_refused`. The cost is that queued writes no longer gain time in which space could appear.

A write for which space is expected still counted at first, so waits of up to 20 s, or 60 s behind unfinished requests, added up. While a discard's commit marks were withheld, 40 such
writes delayed an overwrite by 1,800 s. Simply not counting them would start all their timeouts at once, and overload during reclamation would give `ENOSPC`.

One budget had two jobs: to limit the load, and to limit the demand for space. A refused write with new blocks now moves to a second queue of 8 MiB, and its wait there counts toward no timeout.
The overwrite then takes under 1 s (`outages::overwrites_block_on_full_cluster_while_queued_writes_expect_space`). Only a write's second plan recognizes every overwrite, so it moves at its second refusal.
That costs each such write one more `Stage`.

## Repair debt above its limit

Reproduced in the simulator, with 9 saturating volumes and a node that alternately runs and pauses for 80 s. The limit was about 512 blocks, and the backlog was sampled every 5 s:

| Runs, pauses (ms) | Highest backlog | Below the limit from | Highest in the last 30 s |
| --- | --- | --- | --- |
| 20, 180 | 236 | The start | 236 |
| 20, 480 | 837 | 40 s | 258 |
| 100, 900 | 1,456 | 15 s | 239 |
| 300, 2,000 | 1,507 | 15 s | 240 |

By reading the code, the first pauses count as silence, for which no write waits, and the copies that they leave are skipped without permits. Once the mean
latency has risen, the node counts as slow and the permits apply. The backlog did not grow in any run. Nothing was changed: a gateway
cannot tell the first pause from a failure, so avoiding the excess would make writes wait for a silent member.
`overload::exceeds_repair_debt_limit_only_at_start_of_repeated_pauses` expects the excess, and that it ends.
