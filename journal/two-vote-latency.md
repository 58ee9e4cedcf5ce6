# Whether two votes can be certified in one sync

## Problem

With one of six nodes down, half of the writes [store their voters' positions](certificates.md) in a second synced round trip. At 180 MB/s the p50 and p99 were 3.2 and 12.3 ms,
against 1.6 and 5.2 in 965defd, which had no certificates. The target is 965defd's healthy figure.

## Where the time goes

`bench pressure --quota 1GiB --node-down` on an idle guest with 32 cores and one disk, at 8c19da7f with `experiments/position-variants.patch`. The variant changed every 400 ms
within one cluster, so each had about 3 s. Cells are p50/p99 in ms. The first two rows are all writes of at most 64 KiB; the others are those with two votes.

| Stage | 177 MB/s | 179 MB/s, another cluster | 89 MB/s |
| --- | --- | --- | --- |
| 965defd, healthy | 1.5/4.5 | | |
| Write | 2.7/8.7 | 3.1/11.8 | 2.2/5.8 |
| From the accepts to the second vote | 1.4/6.1 | 1.6/8.9 | 1.2/4.7 |
| From there to the certificate | 1.5/5.6 | 1.8/7.2 | 1.2/3.3 |
| One voter's sync of its `witness` file | | 0.7/2.6 | 0.6/1.7 |
| One holder's sync of its log | | 0.9/3.2 | 0.6/1.8 |
| The certificate's messages, without any sync | 0.4/2.0 | 0.5/3.9 | 0.3/1.3 |

The second step costs as much as the first, because it waits for the slowest of up to eight syncs. Its p99 is that of the node threads and of the shared disk's flushes, as in the first step.

## Two syncs in series are necessary

C is down. A and B vote on a write, B then falls silent, and C returns. A's machine starts, and reaches C, the leader and its witnesses. Compare two executions:

1. A lost power just before its sync completed. The write was not acknowledged. Promise 3 requires A and C to answer a read.
2. A's sync completed, the write was acknowledged, and A was restored from an image. Promise 2 forbids the old content.

A and C have the same bytes in both. If no sync elsewhere starts after A's has completed, so do the witnesses, which can lose power in both. A must then act alike in both.
Waiting breaks promise 3, and the old content breaks promise 2. The only other answer is the new content, so the witnesses would need the payload.

| Design | Result | Mutant in `recovery_model.py` |
| --- | --- | --- |
| The witnesses sync the position, or the key and ballot, while the voter syncs | A plain power loss ends the incarnation, or makes the start wait for B | `witness_syncs_beside_voter` |
| The same, but a start ignores a position that may have been early | Stale read | `start_ignores_early_position` |
| The witnesses reply from memory, and sync later | Stale read, if they lose power in that millisecond | `witness_replies_before_sync` |
| The same, after a synced note that the voter is writing without C | After a power loss of the whole cluster, A waits for B. That is a new exception to promise 3 | By argument |
| A substitute voter with the payload | See below | By argument |

A start tolerates one silent witness, so two witnesses of each voter would need the payload. The fault model also permits a restore of A's data directory together with its witnesses,
so each voter's `witness` file would need it too. That is five to eight copies instead of two. A would also have to replay a patch whose base the restore has lost.

The bound holds for an early escape from a paused third member too. That write cannot end before its second vote, the delay and the second step, which together exceed 5 ms here.

## What the rule costs, and what is left to gain

The write's p50/p99 in the same clusters. The first three variants are unsafe, and only bound the gain.

| Variant | 177 MB/s | 179 MB/s | 89 MB/s |
| --- | --- | --- | --- |
| No certificate | 1.5/4.5 | 1.8/7.1 | 1.4/3.5 |
| Positions without any sync | 1.9/5.1 | 2.1/8.3 | 1.6/3.5 |
| No `witness` file | 2.4/8.5 | 2.7/11.2 | 2.0/4.8 |
| **Unchanged** | 2.7/8.7 | 3.1/11.8 | 2.2/5.8 |
| The `witness` file through io_uring, with six writes in flight | 2.6/9.8 | 2.9/10.3 | 2.2/5.6 |
| All positions in one such file, so that none waits for a log frame | 2.4/8.0 | 2.9/13.5 | 2.0/5.5 |
| The same with two writes in flight | 2.5/10.4 | 2.8/10.9 | 1.9/5.5 |
| The same with six, asking all three witnesses | 2.5/9.1 | 2.9/15.3 | 1.9/4.9 |

**Wrong guess.** We expected positions to queue behind log frames and behind the `witness` file's thread. A file of their own saves about 10% of the p50, and no p99 that these runs can show.
It would be a new stored structure with its own rules for damage, so it was not built.

Releasing a block's lock before the certificate was rejected by argument: the next patch implies the commit mark of its base, and a reader returns a marked record at once.

## With paced large writes

We expected [pacing](paced-writes.md) to shorten both steps' tails. `bench pressure --quota 1GiB --node-down --rate 3000,4500,6000`, with phases of 3 to 4 s, in six clusters of one guest whose vCPUs waited 41 s of 199.
Cells are p50/p99 in ms. The later build is c99e923d with the pacing of 0fa48504.

| Build | About 90 MB/s | About 130 | About 180 |
| --- | --- | --- | --- |
| 8c19da7f | 1.9/5.2, 1.9/4.9, 2.0/5.1 | 2.3/6.8, 2.4/7.6, 2.5/8.6 | 2.7/13.2, 3.0/11.6, 2.6/10.6 |
| Later | 2.7/9.3, 2.0/5.2, 2.0/4.4 | 3.7/18.8, 2.1/6.2, 2.5/7.1 | 3.1/10.8, 2.3/7.5, 2.9/12.5 |

**These runs show no gain, and the target is missed.** With one node down, the p99 reaches 5 ms at about 90 MB/s, half of 965defd's healthy figure.

[A later trace](write-trace.md#the-trace-after-pacing) of e82d323a alternated the variants within one cluster. At 180 MB/s, the p99 was 6.9 ms with pacing and 8.4 without, which still misses the target.
