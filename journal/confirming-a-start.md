# Confirming a node's start

This replaces the [timed wait for witnesses](rollback-witnesses.md). [Certificates](certificates.md) are its other half.

## Problem

A restarted node voted after 500 ms and the reply of any one partner. If its machine had been restored and the other holder of a write was down, it formed a majority
with the member that had missed the write. Each patch moved the evidence to one more place: gateways' tables, the controllers, commit marks, a file that was synced before
every vote. The last one doubled the write latency, and the simulator still excused 665 of 201,000 schedules as undetectable.

No protocol can write with two nodes, restart with two nodes, and survive such a restore: a crash and a restore leave the same bytes. So some start must wait. The
decision is which.

## Options

| Option | Verdict |
| --- | --- |
| Every start needs both partners | A process restart with one node down would stop its groups |
| Every reboot needs both partners | Smallest. At 600 nodes a power loss usually leaves a dead node, so nearly all volumes would wait for the operator |
| A marker of a clean shutdown, on disk | An image contains it, and a kill does not write it |
| **A position on tmpfs for restarts; both partners, or one and two witnesses, for reboots** | Only a reboot without witnesses waits. The cost is one `pwrite` to tmpfs per batch of votes |

The runtime position is written with `pwrite`, not through a mapping: a kill cannot tear a system call's copy into one page, so it needs no checksum and no second slot.
A change within one word [later became a store to a mapping](node-handlers.md), and reports go to [fewer partners](position-reports.md).

## What the model did not have

The rules were model-checked for one key of one group with fixed members. Building them showed these gaps.

| Gap | Counterexample | Rule |
| --- | --- | --- |
| A restored map lacks groups | The image predates the first map. "All partners have replied" holds for no partner, and the node then votes with the member that missed a write | No confirmation by partners without a map |
| The same, for a join | The image predates the join | Both remaining members store the joining node's position before the activation, and every start needs one partner per group |
| A remaining member returns to the epoch before a change | B is restored, is confirmed by A and C, and decides a write with the leaving C. D has already listed B | After the epoch, and before the last listing, A and B store their positions on each other and on D. D carries them, so A need not reach B |
| A remaining member returns to an undecided change, which [a review](review-of-0.3.md#a-restore-to-an-undecided-change) found | B acknowledges a write with D, is restored to before the activation, and is confirmed by A and C | It also needs D |
| A rebuild of the controllers finds an old witness list | Its witnesses still have reports under it | A list counts only if it was set since the last rebuild |
| A deposed leader | Its list is old | It checks its majority before it answers an unconfirmed node |
| Confirming a stopped node in its journal, for `cluster restore` | An image of that journal would confirm itself later | The command writes the runtime position |

## Wrong guesses

- **Reporting after every vote.** A read's vote names the durable end of the log, which grows when the node stores another's position. One read per second on nine nodes
  caused 80 reports in 20 s, each with a sync. Only votes that change something now cause a report, and a stored position delays no read.
- **Deleting the 500 ms wait.** It had a second job: a removed node learned of its removal in that time. A start now asks the controllers, and waits for
  other processes' calls only if no majority replies. That wait confirms nothing.
- **Two voters have compared each other.** Each can have been compared by the third member, which then stops. If they are also partitioned, both refuse every certificate
  (seed 2000000341). A client becomes their relay at such a refusal.
- **The first lists can follow the first map.** A power loss in the seconds between would need the operator, so the leader commits them before the placement.
  An empty list confirms nothing, so it can be filled for any node.

## What it costs

With three hosts, a reboot while another host is down needs `node confirm`. So does a power loss that also damages one disk, because the lost incarnation never replies.

The witnesses' lists change only while the node runs. If hosts stop one after another under a running leader, the last two get empty lists, and need all partners at their next boot.

## What an independent model-run test changed

`qblock-faults local --faults reboots` found two needless waits in its first four runs.

| Find | Cause | Rule |
| --- | --- | --- |
| A node dies, and 5.5 s later all lose power. Reads get `EIO` until `node confirm` | The dead witness's replacement made the other two stop counting until their next report. This was documented as unavoidable | Reports under the last entry with the previous list still count |
| Six nodes in three racks, one rack down, no controllers. Writes get `EIO` | With three racks, the third witness shared a rack with anyone, and a replacement was never undone. One rack then had two of a node's witnesses | The third is in the node's own rack, whose failure stops the node too. Lists return to that, one witness at a time |

The first rule is safe for any change. Of two witnesses that count, either one has a report under the new list, whose position covers every earlier vote, or both are in both lists, and so meet every certificate of either.
Keeping the old revision instead is wrong: a witness that was replaced and listed again would count with its old report.

A machine still waits if it fails within about 2 s of getting its first or two new witnesses, or of a replacement that directly follows another change of its entry. That is not unavoidable: the leader could await the node's word before each change, and the first list could apply only after it.

## Two members restored to their last second

A write with three votes stores no position. Until the next report, the third member therefore holds the write without evidence against the other two. By reading, it confirms both after a restore.
The simulator showed it: with three nodes, a read from the two restored members returned the previous value, although the third had answered both starts.
A first version of that test passed, because the reader's resolution still reached the third member.

| Option | Verdict |
| --- | --- |
| Commit marks carry the positions | A journal record per write. It also retires both members, so the group needs a rebuild although one member has everything |
| Readers await the third member if both voters have rebooted | Every user of a quorum needs the flag, and something must still clear it |
| Adopt the partner's pending and last 16,384 logged keys, as after an upgrade | Misses a committed write on a partner that has kept running |
| Adopt all differing digest buckets after every reboot | One node that was down for an hour would list its whole index before it votes |
| **The same, unless the group's other member has run since before the end of this node's log** | Only two stops in one group cause a listing. No cost per write |

Only the last was built. Three details came from its tests or from reading:

- A start that is killed during its adoption has stored the other restored member's new boot, which then looks uninterrupted. A flag in the journal makes the next start skip nothing.
- A partner that was itself restored can hold a block that the others have discarded and purged. The node adopts only from a boot that fits its stored position.
- After a power loss, no member had been compared yet, so each refused `ReadCopy` and pending records were skipped. The adopting node has compared the source, and reads the copy unverified.

After a power loss of all, the buckets with writes in flight differ, each a 64th of a group. If one member had also been down for long, all three list most of its groups before their first vote.
That delay was not measured on a large node. Promises and floors are not adopted: a promise matters only to a proposer that still runs, and its connection shows the lost position.

### What no protocol can detect

A, B and C vote on a write. C and the gateway then fall silent, and the machines of A and B start. Compare two executions:

1. A and B lost power just before their syncs completed. The write was not acknowledged, and promise 3 requires them to answer a read.
2. Their syncs completed, the write was acknowledged, and both were restored from images. Promise 2 forbids the old content.

A and B have the same bytes in both. So does every other node that they reach, unless it has synced something after the votes. They must therefore act alike in both, and only the new content would be right in both.
That leaves two designs: a second sync in series before each acknowledgement, or [the payload on further nodes](two-vote-latency.md#two-syncs-in-series-are-necessary). A background report is that second sync, and its period only bounds the window.

On three hosts, a write with two votes exists only on A and B until C receives it. Nothing can detect their joint restore then, short of storing positions on the controllers for each such write.

The argument does not cover a third member that answers. An independent model-run review found that the two remaining cases of that kind are avoidable, as [its report](review-of-adoption-and-pacing.md#the-adoption) shows. The next section fixes them.

### Completing the adoption

| Case | Rule |
| --- | --- |
| A restart after a later fence | The journal keeps the fences of the first unconfirmed start and the partners that have counted since. A restart adopts from the others under those fences |
| No slot for a pending record | It takes a slot that R15 retains, after suspending the partner's limit as a reader does. A replicated one needs no payload |
| The store refuses a listed record all the same | That partner does not count, and witnesses confirm nothing. The node runs without voting, and repeats the listing |
| The third member's highest version is damaged, and the acknowledged write is a pending version below it | The listing has every pending version of a key, and the node takes the highest that it can read |

No code on a write's path changes. The tests exhaust the slots by holding reservations, not by writing.

An independent model-run review of the first three found the fourth case, in which an intact copy exists. It needs a second writer, because the next proposal of the same one contains the commit mark.
These attempts failed to refute the rules:

| Attempt | What prevents it |
| --- | --- |
| A crash keeps a counted partner without its adopted records | Journal and records share one log, in order |
| An image from before a partner counted is restored, and the node adopts below a fence under which it has voted since | With two votes, the certificate exposes the restore. With three, the partner has voted under that fence too |
| After a power loss, all members refuse each other's records for ever | R15 retains a slot and R16 a row for each, and an adoption is exempt from the limit on a key's pending versions |
| A record without payload outranks an intact predecessor | Only a replicated one is stored so, as under R1 |

### A damaged third copy

The third member C lists a pending, unreplicated version and cannot supply its payload. A and B skip it, and R17 later gives it up. Compare two executions again:

1. A and B lost power just before their syncs completed. C's sync completed, and its disk then damaged that payload. The write was not acknowledged, and the gateway has died.
2. All three syncs completed, the write was acknowledged, and the gateway died before it sent a mark. A and B were restored from images, and C's disk damaged the payload.

All nodes have the same bytes in both, unless one has synced something after the votes, which is the second sync above. So reads have the same result in both.
In the first, the previous content is an acknowledged block, all three members are reachable, and only one disk has a fault. Promise 3 requires that content, and forbids `EIO` or a wait.
In the second it is stale. The new content would be right in both, but no copy of it exists. A further copy, on C or elsewhere, only raises the number of damaged copies in the argument.

A read error of C instead of a wrong checksum changes nothing, because A and B cannot tell whether it ends. It equals a silent third member.
`reads_previous_version_after_two_reboots_if_only_copy_of_pending_version_is_damaged` runs the first execution.

An independent model-run [review](review-of-0.3.md#a-damaged-third-copy) refuted this for a write of part of a block, whose pages can be intact beside a damaged one. [That is fixed](bugs/adoption-skips-damaged-write.md).

## Seed 340058282

It was reported as "a removed and restored node lacks a record", possibly an error of the check. Its trace shows the old rule's ordinary failure:

| Time | Event |
| --- | --- |
| 0.113 s | An image of node-2 is taken. It then accepts a write that, of the other members, only node-3 holds |
| 0.353 s | A gateway tells node-2 of its removal, which ends its incarnation |
| 0.365 s | All machines lose power |
| 0.436 s | node-2 is restored, which also undoes the end of its incarnation |
| 0.555 s | node-1, which has no position of node-2, replies. Both may now vote without the write |

The simulator excused such a run if it had noticed the rollback. It compared the recovered log with the position at the node's last stop, and recorded that only for a node
with an incarnation. So the check was right, and its excuse had a hole. Under R9 node-2 waits: `waits_after_restore_and_removal_without_controllers`.

## The simulator's checks

- A restored node may lack a record that it accepted only if nobody has committed it, or two other nodes hold it. No run ends early any more.
- Without an injected rollback or damage, no node is retired, and only a rebooted one is unconfirmed.
- A simulated operator confirms a node after 10 s, but only if an awaited partner is stopped or lost, and the node cannot reach the controllers and two witnesses that count.
  Any other wait fails the checks of availability or healing.

## File access on the node's thread

The `witness` file has its own thread, also for its read at the start. The check of the store's paths ran on the node's thread after each log frame; it now runs on the blocking pool, beside the
frame's write. Neither change was timed by itself. One `statvfs` per report remains.
