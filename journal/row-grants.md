# Bounding the keys that a member can miss

## Problem

After [R15](write-back-space.md), one exception to promise 3 remained. A and B store keys while C is away, until
there are more than C's record table has rows. Then a gateway and B fail, and C returns. A reader needs C's
vote on each key, to write back a pending record (R4) or to outrank a dead write that B may hold (R5), and C
cannot store one. On real processes, with C's quota lowered to 32 MiB and 480 MiB written, such reads got `EIO`.

C cannot do without state per key. If it has none, a reader of A and C and a reader of B and C share nothing.
A and B cannot change at the same instant, so some order of the two reads returns the new version and then the
old one. More phases between A and B only postpone that by a few alternations. So either the number of keys
is bounded in advance, or C's votes are summarized.

Verdicts are reasoning unless they give a measurement.

## Options

| Option | Verdict |
| --- | --- |
| A larger reserve; rows carved out of free slots; repair leaves rows free | Each moves the limit. We had already done the first |
| C stores one sequence per volume and group, below which every persisted version is chosen | Constant space, but a write must then wait for all earlier ones of its group, and it changes which value Paxos selects. An error would be a wrong answer |
| Bound only the records whose fate is open, and let floors cover committed keys | No `ENOSPC`. But B must revert a pending record to a predecessor that it may lack, and C must forget votes. The same risk |
| Each member limits its keys to a fixed share of C's table, computed from the map | Not sound: the members hold different keys, so their union is up to three times the limit, and the shares shrink when C joins a group |
| An allowance per group | A 256 MiB node has about two stripes per group, so chance alone would exceed it |
| **C grants rows to each partner in advance** | Chosen (R16). An error can only refuse a write, or bring the old exception back |

The earlier entry rejected this because "one absent node would stop writes". That was a wrong guess: the table has
a spare row per slot, so the grant is comparable to C's capacity, and C can be replaced before it runs out.

## Decisions within the design

| Question | Chosen | Rejected |
| --- | --- | --- |
| Which writes spend rows | Only those that C has not reserved | All new keys. A credit can be spent in any group, so every credit would need a row of *every* partner, and one small grant would limit all credits |
| How R2 holds | Such a write is staged first, which claims the rows | Refusing in the first phase: other stripes of the request may have sent accepts by then |
| Who is charged | Both A and B, in full | Half each, or only one of them: a key can stay on a single member |
| How C regains rows | It counts the keys that it still lacks, with the digests of repair | A flag per row, which needs a write per key to clear |
| A former partner's grant | C forgets it at once, and a later join replaces it before it can be used | Revoking it, which a dead node never confirms |
| Rows that can be granted | Only allocated ones, so an empty store allocates up to 128 MiB | The whole table at once: 21 GiB for a trial node of 4 TiB |

C keeps one row for each of its free slots, so that rows never limit a healthy cluster. With two rows per slot,
each partner then gets half of C's capacity, and a three-node trial with one node down would stop at 50%. The first
1 GiB therefore has a third row per slot. That costs up to 2.7 MiB, and raised the metadata of a 4 GiB node from
57.1 to 59.8 MiB.

The other cost is a third round trip, without a sync, for a two-phase write of a block that is not known to exist.

## What failed

The simulator now compares, ten times per virtual second, the rows that each node keeps with the keys that it
lacks and the rows that its partners can still spend. That finds an accounting error long before a table is full.

| Fault | Found by | Fix |
| --- | --- | --- |
| Digests ignored a key whose payload was only persisted, so a count missed it and freed its row | 7 of the first 12,000 schedules | Such a key now changes the digest |
| A rejoining node's grant replaced that of its old incarnation, which a partner did not yet know to be lost | Seed 6479: `ENOSPC` with ample space | The later grant proves the loss |
| Deleting a volume during the outage gave no rows back. Once it did, rotating snapshots still ended in `ENOSPC` at 20% full | An existing test; the review | The holder takes back unreported rows beyond the keys that remain in their layer. For a reported key it cannot: if C holds it, both partners would take back one row |
| A duplicated accept took the reserved slot of a lost one. This was also a hole in R15, which no check had seen | Most of 31 failures in 1,056,000 schedules | A request takes its slots once |
| A key escaped a count: A was compared, copied it from B, and B then purged it. The counts themselves undid purges that way | Seed 5062283 | They install no tombstone, and take two passes |
| A disk was rolled back over a change of a grant, of which no process had a witness | Seed 5902046 | Both sides exchange their log positions |
| A listing that was delayed for 2 s restored a key after all members had purged it and counted | Seed 5120063 | Repair skips such a record if the node has answered a comparison since its request |
| The journal's bound on reservations left out an accept that was not yet durable. Another hole in R15 | Seed 6053801 | Its slots count until the sync |
| Unconfirmed rows were one number, which only a count with *all* partners lowered. We had judged that acceptable. With one node down, writes and purges in any group used up its partners' tables, and then its replacement found no rows | The review and the audit, on real processes: lasting `ENOSPC` at 24% full | One number per partner. A count needs only one partner per group |
| A purge waited a timeout per group for a paused member, and then four times as long before its next attempt | The audit: `ENOSPC` at 8% full, and stalls of 5 s without a fault | It skips such groups, and repeats at once after progress |
| During a drain some group was always changing, so a count looked blocked and writes did not wait for it | The audit: `ENOSPC` at 12% full | It is blocked only by absent partners, and ignores later joins |
| A write did not wait for a replacement whose receivers briefly had no spare rows | The audit: one `ENOSPC` in 24 runs | Only a missing receiver or controller ends the wait early |

Two costs remain for a cluster that cannot replace its absent node. Discarded blocks keep their rows, so filling
it, discarding everything and writing elsewhere stops after about one fill instead of two. And an empty node above
1 GiB lets its partners store only half to all of its quota: 1,511 MiB on three nodes of 2 GiB.

## Absence floors

Floors were the other finite state: one per unclean volume and group, 32,768 on a small node. Six nodes with 4,096
groups would reach that with about 40 volumes, after one host had failed with its node and its gateway.

| Option | Verdict |
| --- | --- |
| Always one floor per volume | The first read would wait for a listing of the whole volume, and one unavailable group would block all others |
| Use rows once the floors run out | Reads of unwritten blocks would consume rows without bound |
| **Above half of the limit, raise one volume's floor in all groups, and store a default with exceptions** | Chosen. The exceptions are the groups with no reachable partner, so one absent node leaves none |

At first, merging waited a call timeout for every group whose partners were both paused, and the audit measured reads
of 30 to 50 s in the other groups. It now skips those groups.

With both changes, no read needs to choose between R5 and an error, so the fallback to R4 is gone.

## The ledger's steps in release 0.2.0

Each node grants up to two thirds of its free rows.

1. A credit or staging claims one granted row of each other member, so a refusal precedes every accept (R2).
   A new key spends them unless its commit mark shows that all three members store it.
2. A grantee asks for a renewal once it has spent an eighth. The grantor then learns how many are spent, and
   keeps those as unconfirmed rows. So it does with the rows of purged keys.
3. When a sixteenth of its free rows is unconfirmed, it compares its groups with all reachable partners twice,
   and keeps one row for each key that it still lacks. This needs one partner per group. The rows that an absent
   partner has spent, or whose purge it may have missed, stay unconfirmed until it returns or is replaced.
4. A joining node grants rows to the remaining members before step 2 of a change, and obtains theirs before step 4.
