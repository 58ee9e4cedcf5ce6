# Reads that need space

## Problem

Throughout, A holds a pending record, its gateway has failed, B is down, and C is full. A reader cannot
tell whether B has the record too, so it must return it. If B lacks it, a later reader of B and C must
return it as well, so C has to store something. Promise 3 failed whenever C could not.

Verdicts are reasoning unless they give a measurement.

## First design: bound such records

Each write that C might miss took a [permit](fault-testing.md) from both holders, and the permits added
up to C's write-back share. Four cases remained, and each fix only narrowed its case.

| Case | Fix | Rejected | Still failed if |
| --- | --- | --- | --- |
| C had reserved the slots, and reused them | Keep them free for 6 s | Limit all credits to the share: 32 for all clients of a small node | C restarted, or resolution took longer |
| An earlier failure had used the share | New blocks wait until it is free | C drops the payload once A and B hold it (R11); write-back takes the overwrite share; stop every write that C would miss | The writes were overwrites, or C was silent |
| Partners in several groups were down | Divide the share among all nodes, at least 16 blocks each | Divide it among C's partners, which change | Three partners of a 256 MiB node were down |
| C had no free row | A reader that cannot attach follows only R4 | A floor makes old records stable (unsafe); grow the table into free slots (a full node has none) | The record was pending, or the request was block status |

Permits also cost two round trips, made writes wait for a paused holder, and could end in `ENOSPC`.

## Writes that C has not reserved

| Option | Verdict |
| --- | --- |
| C accepts without payload once its share is used | A version that only A ever had replaces an acknowledged one |
| Acknowledge after durable commit marks, and let a resolver discard an unmarked record | Also two syncs, and it changes the rule by which Paxos selects a value |
| Each holder limits its pending records per partner, and takes two phases beyond that | One round trip even while C is down. But a 2 GiB node would allow 32 records per partner, about 29 are pending at the target rate, and a used share stays used |
| **Persist the payload on a majority, then accept the record as replicated** | Chosen (R15). C needs no slot, and nothing is counted |

The first design had rejected this because a joining node would have to copy two states per key. That was
a wrong guess: both phases use one group epoch, so a payload that no member has accepted can be left behind.

- A persisted payload counts as a promise, so the existing resolution frees an abandoned one.
- A retry persists a version that the node may already have accepted under a lower ballot. A pending
  version therefore has two ballots: one for its vote, and one until whose commit it stays.
- A patch proves that its base is committed, but not under which ballot. Only a vote above the base
  hides that, so a persisted patch needs a base with a commit mark.

The cost is a second sync while a member is down, full or out of credits, and a patch is then logged
twice. That cost was not measured on a real disk.

## Writes that C has reserved

A write that is acknowledged after one round trip needs a slot on C, by the argument above.

| Option | Verdict |
| --- | --- |
| Keep ended reservations until the partners report no pending record | A paused client can send its accepts later |
| Ask only a majority of each group | A record that only B holds surfaces when B returns and A fails |
| **Fence the reservation epoch on all partners, then wait for their pending records** | Chosen. Two calls per partner after a connection ends with reservations |
| After a restart, retain all free slots | No new block until every partner is back |
| **After a restart, retain an upper bound from the journal** | Chosen. It is raised with a margin of 25%, in the sync that the reply needs anyway |

While a partner is down, the slots stay retained. Grants then exclude that partner, or every later
connection would add up to 32 MiB. Restarts and older connections still add to the amount.

## What failed

| Fault | Measured | Fix |
| --- | --- | --- |
| Every refused one-phase write retained a slot, also a patch that had none | About 150 refusals per second left no free slot on a node with 36 of 460 in use. Without credits more writes were staged, so it lasted. Twenty fills took over 8 minutes, and two stored nothing | Only a reserved slot is kept, and only until its version is stored or superseded: 76 s |
| The lock that orders one write's phases woke all its waiters | A node that had fallen behind spent over half of its CPU time there, and had not recovered after 14 s | It wakes only the same write's waiters. The node then had all its copies after about 8 s |
| A filesystem that filled early left the table about 200 rows | Seeds 2499907 and 2999579 of 1,008,000 reached the limit below | An empty store allocates up to 6,144 rows, 1 MiB. This moves the limit and does not remove it |

The same runs found two older faults. A receiver counted its outdated surplus copies against an offer, so
the sender repeated a replacement forever (3 seeds). And block status reported holes for a snapshot whose
deletion the gateway had missed (seed 644456).

## Stalls

Six nodes on tmpfs, on a machine shared with other work, under the workstation mix. Each figure is the
longest write of at most 64 KiB in one run. Two runs in which builds overloaded the machine are left out.

| One node is | Permits (c0fd3fd) | R15 (db5576b, 8ec39c5) |
| --- | --- | --- |
| Paused for 8 s; 256 MiB at 93%; 1,500 requests/s | 61 ms | 41 ms |
| Stopped 92% of the time for 8 s; 1 GiB at 90%; 6,000 requests/s | 0.84 s, 0.36 s | 0.74 s, 6.4 s |
| The same at 93% to 94% | Not run | 6.1 s, 7.8 s, 0.16 s |

So the guess that the permits caused the long writes of the scale tests is not confirmed, and **a slow node
can still delay a few writes for seconds**. In the run with 7.8 s, most slow rounds had one member refusing
for space and waited for another. After it catches up, the slow node has no free slot for about 6 s, so
retention may contribute; but that also held in the run with 0.16 s. The cause is not established.

## What remains

**Rows.** If C can store nothing for a key, a reader of A and C and a reader of B and C share no state
for it. Both must answer, and A and B cannot change at the same instant, so some order of the two reads
returns the new version and then the old one. C therefore needs a row, and its table is finite. Only
refusing new keys while C is away would bound their number, and one absent node would then stop writes.

A sixteenth of the table is kept for such records instead. Dropping the rows that repair installed would
raise that to about half, but needs a flag per row and leaves the limit in place.

**R5** needs a row even for a committed record, for the same reason. It is defined for attachments, so a
gateway that cannot attach falls back to R4, for block status too. After `detach --force`, such a gateway
can see a dead writer's block appear later. A snapshot from before the unclean attachment needs no R5.
