# Stalls and resource limits

Found by a model-run review of the journal of 965defd.

## Symptom

Stalls of seconds with 1,000 nodes and on a large node; a request of 77 s; gateway memory and repair debt above their limits; two rare failures.

## State

The stalls, the gateway's memory under overload and the two rare failures are open, without an attempted fix or a test.
[Block status requests](bug-block-status-exhausts-memory.md) were another cause of such memory, and are fixed.

## A request of 77 s on a full cluster

The original run was not repeated. The simulator showed one way in which such waits arise: each refused write kept its part of the volume's
8 MiB of started work while it waited. With 64 MiB of them queued, the last `ENOSPC` and an overwrite both took 24.6 s instead of 3 s and milliseconds.

A write for which no node expects space now [stops counting](bug-unavailable-group-blocks-volume.md). Test:
`outages::overwrites_block_on_full_cluster_while_queued_writes_are_refused`. The cost is that queued writes no longer gain time in which space could appear.

A write for which space is expected still counts, so those waits of up to 20 s still add up. Otherwise the whole queue would have to fit within one
timeout, and overload during reclamation would give `ENOSPC`.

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
