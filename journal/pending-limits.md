# Pending limits

## Problem

Only A holds a pending version, its gateway and B are down, and C is full. A reader must store the version on C
([why](write-back-space.md)). In 0.1.0 a write therefore took one phase only if all three members had reserved a slot,
and a node *retained* every reservation that ended without its accept until all partners had confirmed a fence.

- Every write took two synced round trips while a member was down, slow or full.
- Each closed connection added up to 32 MiB of retained slots, and a slow partner kept them retained. On separate
  machines two slow nodes retained 40% of their quota, and overwrites got `ENOSPC` at 57% full.

## Design

Each node gives each partner a limit on its unreplicated pending versions, and retains that many slots (R15). The
partner counts them in its own index, so no connection, gateway or restart enters the argument. Beyond a limit it
only persists the payload, and the gateway sends the second phase to the members that said so.

The limits share the write-back share and a quarter of the free slots, up to 256 each, or 1,024 from the share alone.
By that formula, six nodes of 2 GiB at 85% give about 200 each, and nodes of 640 MiB with 32 partners about 10.

## Where the first sketch was wrong

The sketch was: one message sets the limit, a reader sets it to 0 before it uses the slots, and rows are a separate
matter. These counterexamples are reasoning. The first five have a directed test and a mutant, except for the join.

| Counterexample | Fix |
| --- | --- |
| The retained slots also kept the *rows* of one-phase keys (R16). A committed key that C missed is no longer pending, so no pending limit covers it | Every new key claims granted rows; see below |
| A reader suspends A's limit, C sets it again, and the delayed write-back then takes a slot that the new limit relies on | Limits are set by compare-and-swap on a sequence that a suspension raises. C honors a suspension only if it has sent nothing for that sequence |
| C frees the slots of a former partner, which keeps its limit and later shares a new group with C | A limit names a revision, and is 0 in newer groups |
| A write-back, or a join, gives a member an unreplicated version that no limit has admitted | The second copy is stored as replicated |
| A journal of 0.1.0 bounds the slots, but does not say which partner relies on them | They stay retained until every partner has reported its count |
| The suspension never ends if the reader dies before C hears of it | The suspended node asks C for a renewal |

The simulator compares, ten times per virtual second, each node's slots with the versions that it lacks and that its
partners may still accept (`check/slots.rs`). The first 7,800 schedules found no violation of it.

### Rows

| Option (reasoning) | Verdict |
| --- | --- |
| Keep reservation epochs and fences for rows alone | Deletes nothing |
| Spend granted rows on every new key | A small node would renew a grant every 15 keys and compare digests every 350, while healthy |
| **Hold the claim until a commit mark says that all three store the key** | Chosen. One more mark for each new key. A healthy cluster spends nothing |

A credit covers a new key only while every partner's grant covers all credits. Otherwise the write is staged. A grantor
that lowers a grant does not see those credits, so an admitted write can then have to wait for the next grant.

## The write loop

| Change | Reason | Gain |
| --- | --- | --- |
| `Stage` carries no payload | A refused write repeated all its data to three nodes | Deletes staged content and the lock between a write's phases |
| A patch spends no credit while all members are connected and none is exhausted | A majority holds its base | With the main workload at 85% full, 623 of 132,805 writes were staged, the fill included |
| Only repeated demand requests credits | With 600 nodes a connection sees a whole block about every 20 s. Unused credits cost a poll and a return | No credit message for occasional writes, in the simulator. Not measured on machines |
| The batch's task waits for the third member | One task less for each write | Not measured by itself |
| One loop, collector and backoff | There were four nested retries | |

Two thirds of a gateway's and a node's CPU time were in the kernel, and no function of the write protocol had more
than 0.4%. That profile included the benchmark's final reads. We therefore kept the task of each batch: running it in
the submitter's future needs a spawn on drop, for a gain below the noise.

### Waiting for space

Fifteen special cases became one rule: 60 s if work in flight holds the space, 20 s if a node expects to free it, and
otherwise 3 s. This reverses the last section of [the earlier entry](waiting-for-space.md). A `Stage` names the whole
write's demand, so the node can tell whether it fits once all reservations and pending versions have ended. Of a
gateway's writes that wait for one node only the first polls, and its time in that queue does not count.

| Overwrites on real processes | 0.1.0 | Now |
| --- | --- | --- |
| 384 MiB in flight at 77% full, all nodes stopped 95% of the time | 89 `ENOSPC` in 384 writes (20 s) | None in 439 (40 s); the longest took 46 s |
| 92% full, one node stopped 98% of the time, another paused | Not run again | No error in 4,721 writes; the longest took 27 s |

## What failed

| Fault | Found by | Fix |
| --- | --- | --- |
| Limits fell only as slots were used, so a write that needed all free slots got `ENOSPC` | An existing test | A refusal recalls the borrowed slots |
| Limits took half of the margin for last copies | An existing test | They borrow only below the repair limit |
| The first partner of an empty node got all three slots | An existing test | Equal shares of what the file has allocated |
| Retained slots still kept rows, which refused writes to a small table | An existing test | They keep none |
| Slots kept for missing copies looked like work in flight: waits of 60 s, and refusals at 92% | The planner's tests | The forecast subtracts them |
| Each of several merged requests would wait 3 s for its own refusal | Reading | They share the batch's wait |
| A write-back under the writer's ballot was refused when the key's chain of pending versions was full, so reads failed while the nodes could not resolve it. 0.1.0 has the same rule | 4 of 240,000 schedules | It has the limits of a resolution |

### Nodes that compete with a slow writer

If one disk operation takes over a second, a write stays pending for over 2 s. The nodes then resolved it, which
rejected its second phase, and did the same to each retry until the gateway returned `EIO`. The test's latency had
been lowered from 900 to 550 ms to avoid that. It is restored, but 900 ms no longer showed the fault, so a second
test goes up to 3.5 s.

A retry's ballot now counts the write's rejections in `proposer`, which was 0. Its new sequence still decides the order,
so Paxos is unchanged. A node sends no prepare above such a ballot for 8 s, or 32 s after two rejections, unless the
writer is detached. It still recovers marks after 2 s. A resolution that a retry rejects is not repeated above it.

| Disk latency (simulator, one seed) | 0.9 s | 1.2 s | 1.5 s | 2 s | 2.5 s | 3 s | 3.5 s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Rejected block writes before | 0 | 9 | 38 | 16 | `EIO` | `EIO` | `EIO` |
| After both changes | 0 | 1 | 9 | 4 | 5 | 45 | 48 |

Not built: a timeout that follows the node's own disk misses slow partners, and a count kept by each node misses the
resolutions of the other two. The cost is that an abandoned retry can hold its slot for 32 s.

## What remains

- Under overload the versions stay pending longer, and writes exceed the limits. With the main workload at 85% full on
  a busy machine, about 1.5% of the writes took two phases on nodes of 1 GiB. On overloaded nodes of 512 MiB, with one
  down, 35% of the accepts were only persisted. A patch is then logged twice.
- That machine was too busy to measure the main figure with a node down.
