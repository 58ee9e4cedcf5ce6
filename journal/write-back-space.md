# Reads that need space

[Pending limits](pending-limits.md) have since replaced the retained reservations that this entry chose.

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

So the guess that the permits caused the long writes of the scale tests is not confirmed, and a slow node
could still delay a few writes for seconds. In the run with 7.8 s, most slow rounds had one member refusing
for space and waited for another.

### Cause

**A healthy member refuses the write for space, and cannot release its retained slots until the slow node
confirms a fence.** This was measured at 48492f0, with temporary logging of every round over 150 ms, every
refusal and every change of the retained slots.

The setup was `cluster up --quota 1GiB --gateways 6` on tmpfs, and `bench load --rate 6000 --volumes 20`
with volumes of 94 to 96 MiB. From the end of the prefill, node-0 was stopped for 92% of each 25 or 100 ms
period, for 8 s. The runs shared eight cores, 82% to 93% busy, mostly with another benchmark. The counts
are therefore better evidence than the latencies, and more writes were slow than above: the median was
0.2 to 0.5 s in the unmodified runs.

1. The prefill brings two nodes to the write limit while connections hold unspent credits, 1,731 on one. The
   node revokes them by closing those connections, so it has to retain the slots: 1,292 of 15,979.
2. The fence starts 6 s later and needs every partner. In the logged runs it ended after 2.8 to 4.5 s
   without the slow node's confirmation, and so did the next one. Two healthy nodes entered the slow period
   with 392 to 916 retained slots each, and in the run with 6.1 s they released none during it.
3. Those nodes have almost no credits, so their writes take two phases, and overwrites compete for a
   share of 79 slots. One refused an overwrite with 15,199 slots required, 63 reserved and 716 retained.
   In each unmodified run, over 90% of the healthy nodes' refusals were in the overwrite class.
4. The round then needs the slow member or a successful resend. The resend delay doubles without a limit:
   one write was refused at 1.84 s, was resent at 3.44 s, and was staged 18 ms later.

| Variant | Longest write of at most 64 KiB | Refusals by healthy nodes | Rounds over 1 s with such a refusal |
| --- | --- | --- | --- |
| Unmodified | 3.3, 6.1, 5.0, 3.2 s | 7,172; 8,086; 4,131; 3,504 | 118, 84, 29, 138 |
| Resend delay limited to 100 ms | 4.6, 3.8 s | 12,869; 21,913 | 194, 75 |
| The store ignores retained slots (unsafe, for diagnosis) | 0.9, 2.9, 2.2 s | 0; 2,144; 1,903 | 0, 102, 28 |
| The node is slowed only after the retained slots were released | 0.18, 1.5, 3.7 s, all before it was slowed | 0; 0; 380 | 0, 0, 0 |

In the first 5 s of the slow period, the longest write was 3.2 to 4.0 s unmodified and 0.16 to 0.45 s without
retention. A limit on the resend delay was the obvious small fix, and did not remove the stall. The client's
overwrite semaphore added at most 1.5 s per acquisition. In the last row, the first run had 18 cores, and
the third was congested before and during the slow period.

Retention is not the only cause:

- **A replica set change can leave the slow node as one of two voters** (R7). Writes to that group wait
  for it or for the next epoch. That explains the other 47 rounds over 1 s in the unmodified runs, the
  longest 2.0 s.
- **A node at 94% of its quota is at 96.4% of its slots.** Required slots include pending versions, and
  rose to as many as 15,886, so healthy nodes also refused without any retained slot. That happened in two
  of the three runs without retention. These runs do not separate the slow node's part in it from that of
  the busy cores.

### Fixes

| Cause | Fix | Cost |
| --- | --- | --- |
| Revoked credits are retained | The node recalls them first, and returned credits need no retention (e69188a) | A long poll for each connection with credits. A paused client keeps them up to 1 s longer |
| The resend delay has no limit | 200 ms (e69188a) | More refusals |
| A change leaves the slow node as one of two voters | The joining node times four calls to each. If one takes four times as long plus 16 ms, the offer fails and the sender tries other groups (c645d40) | That group moves about 8 s later, and its copies are surplus meanwhile |
| A node above the write limit refuses the overwrite of a block that it missed | It is admitted up to the repair limit (770f708) | None known: the repair would take the same slot |

The third cause appeared as one write of 1.5 s in two runs with only the first two fixes. The fourth is inferred:
with three fixes, one of six runs had a write of 5.4 s and a healthy node at 97.7%, but its refusals were not logged.
Each fix has a simulator test and a `stall.` mutant. The fourth at first used the repair class itself, which the
journal's bound on reservations leaves out, so a restart did not retain those slots. A reading of the code found it.

The same setup as above ran on 14 cores, with the two commits alternating. 770f708 also has
[write pacing](write-pacing.md) and changes that save CPU time.

| | 9ca45ab | 770f708 |
| --- | --- | --- |
| Connections that healthy nodes closed | 57, 33, 48, 29, 48, 46, 42, 26 | 0 in all eight runs |
| p99, ms | 33, 22, 29, 34, 37, 31, 23, 20 | 9, 10, 14, 12, 16, 14, 11, 10 |
| Longest write of at most 64 KiB, ms | 113, 82, 2,294, 101, 94, 107, 76, 87 | 44, 44, 41, 39, 50, 50, 29, 36 |

The old code stalled for seconds in only one of these runs, so they cannot show that such stalls are gone.
Writes still wait for a slow member while another one is above the repair limit, and during a change that began
before it slowed or after the deferral ended.

## What remained

C also needs a *row* for the key, and its table is finite. We first kept a sixteenth of the table for such
records, and let a gateway that could not attach read without R5. [Row grants](row-grants.md) replaced both.
