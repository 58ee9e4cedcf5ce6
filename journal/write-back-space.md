# Reads that need space

## Problem

The first audit left four cases in which promise 3 fails, all by reasoning. A directed simulator test
reproduced each as an out-of-space error on a read, and passes with the change below. The verdicts on
the other options are reasoning. No effect on throughput was measured.

Throughout, A holds a record, B is down, and C is full. If the record is pending, a reader cannot tell
whether B has it too. It must return it, and so must store it on C. Every design therefore either bounds
those records or changes what an acknowledgement means.

## C had reserved the space

14 writes used C's credits and reached only A and B. C revoked the credits, and another client filled it.

| Option | Verdict |
| --- | --- |
| Keep an ended connection's reservations | Revocation exists to free them, so a write near the limit would wait 8 s instead of 2 s |
| Keep them until every partner reports no pending record | A request to 32 partners per connection, and still not exact: a paused client can send its accepts later |
| Limit all credits to the share | 32 credits for all clients of a small node, which slows healthy writes |
| Acknowledge only after C's reply or durable commit marks | Exact only if a reader may then discard a pending record, which needs a flag in it. A slow member adds a sync |
| **For 6 s, keep that many slots free below the two shares** | Chosen. The gap above the write limit counts, so new blocks lose nothing until 2% of a large node is retained |

The count is in memory and the 6 s are an assumption about resolution, so the case is narrower, not closed.

## An earlier failure had used the share

Permits were issued for a whole share although C had spent it.

| Option | Verdict |
| --- | --- |
| C drops the payload once A and B both hold it | A count of other copies is not evidence (R11) |
| Use cached and surplus slots | Already so: only required and reserved slots count against a limit |
| Write-back takes the overwrite share | Survives one more failure, and then stops overwrites |
| Stop every write that C would miss | Exact while C answers, but overwrites must continue on a full cluster |
| **C lets a new block proceed without it only while its whole share is free** | Chosen. One condition in its refusal |

## Nodes of several groups were down

Each holder issued a whole share, so two absent nodes could leave two shares of pending records.

| Option | Verdict |
| --- | --- |
| Divide the share among C's partners | Needs a scan of the map, and the partners change |
| **Divide it among all other nodes** | Chosen. Such a block has one permit on a failed node and one on a running node, so each node gets about 2 / (N - 1) shares: about 1,000 blocks with 600 nodes of 4 TB |

A thousand small nodes would get less than one block each, so the minimum is 16, half the smallest share.
The cost is fewer concurrent writes that miss a member: per holder, about 160 instead of 320 on six nodes
of 4 GiB, and 16 instead of 32 at 256 MiB. Writes that reach all three members take no permit.

## C had no free row

After an unclean detach, R5 makes a reader resolve even committed records, and a floor needs a row for
each of A's keys. Discarded and unwritten blocks were unreadable.

| Option | Verdict |
| --- | --- |
| A floor makes old committed records stable without a row | Unsafe. With A down later, B's pending record may be a dead write or an acknowledged one whose mark only A has. C needs state per key to tell them apart |
| Grow the table into free slots | A full node has none, and the table never shrinks |
| Limit tombstones to the smallest member's rows | Its partners would have to share one count, and discards must not fail (R14) |
| **A reader that cannot attach falls back to R4** | Chosen. Returning a committed record needs no space |

R5 is defined for attachments, and a gateway that starts without controllers already cannot fence its
predecessor. The history stays linearizable. What is given up: after `detach --force`, such a gateway can see
a dead writer's block appear later, where it used to get `EIO`. Snapshots and attached readers never fall back.
