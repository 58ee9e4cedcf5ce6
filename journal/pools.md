# Pools, and the space of snapshots

## Quotas

One runaway guest filled the cluster and paused all others. A quota must add no round trip to a write, and may lag by
seconds. The options were compared by reasoning.

| Option | Result |
| --- | --- |
| Each node enforces its share of the quota | A small pool is spread unevenly, so it is refused early, and by some members only |
| Gateways lease bytes from the controllers | Exact, but writes then depend on the controllers, and every crash leaks a lease |
| Heartbeats carry each pool's bytes; the leader publishes "full"; gateways refuse (chosen) | No message on the write path, and one commit per crossing. The pool overshoots by up to a heartbeat and a tick, 1.5 s of writing |

Measured on three local nodes with a quota of 64 MiB: a sequential writer got `ENOSPC` 0.91, 0.77 and 0.83 s after it had
reached the quota, at 141, 128 and 137 MiB.

The leader scales the sum by the share of the groups that reported. A plain third of the sum would reopen a full pool
whenever a node is down or the leader changes.

"New block" first meant "not in the head layer". After a snapshot's deletion or a flatten, most of a volume is in a lower
layer, and overwriting it frees as much as it takes. A gateway whose pool is full therefore reads the records, and admits
the write if no snapshot sees them. A discard is checked like a write, because [a partial one can store a block](bugs/partial-trim-exceeds-pool-quota.md).

## What snapshots cost

`volume usage` counted every sealed layer under SNAPSHOTS. Layers outlive their snapshots, and mostly hold live data.

| Option | Result |
| --- | --- |
| Count the layers that a snapshot still sees | Right without snapshots. With one, it still shows the whole disk as its cost |
| Counters per snapshot in the store | Each commit, deletion and revert must update them, on the write path |
| Scan the index on request (chosen) | Exact, and it gives each snapshot's own bytes too. It costs time per entry, so a monitor repeats it only after 100 times its duration |
