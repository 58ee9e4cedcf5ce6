# What the simulator found

Seeds depend on the commit, so each defect has a directed test instead. The first long run had
670,249 schedules shortly after 7e08b5b: 666,445 passed, 3,782 ended at the rollback detection limit
and 22 failed. Seven of those were defects 4 to 7, and the other 15 were limits or errors of the
checks. Defects 1 to 3 appeared in earlier runs.

## Defects in the product

| | Defect | Frequency | Fix |
| --- | --- | --- | --- |
| 1 | A duplicated request obtained a credit grant that its client never saw, so the slots stayed reserved until another request lacked space. | 6 of 3,000 | Nodes revoke idle credits even if they have space. |
| 2 | An empty store allocated no slots. If another program filled the filesystem first, the node had no write-back share, and reads failed with one other member down (promise 3). | 1 of 8,000 | A new store allocates both shares: 4 MiB more per idle node. |
| 3 | The bound on blocks that a full member misses ignored a member that was down, and overwrites of blocks that it had never stored (promise 3). | 1 of 8,000 | A per-client flag at first; the holders now enforce the bound. |
| 4 | A writer repeated a version above a resolution that had chosen the absent record. The store reused the old slot, and the resolution's late commit mark freed it after the vote. A write could be acknowledged with one copy (R1). | 3 of 670,000 | The store ignores that commit while the slot is in use. |
| 5 | A joining node was activated without a payload that a remaining member held below a pending record (R8). | 2 of 670,000 | It asks both remaining members for the version. |
| 6 | Failed writes released their share of the bound in defect 3 while their blocks were still pending (promise 3). | 1 of 670,000 | The bound on the holders, whose wait has a deadline. |
| 7 | A member confirmed a purge before the tombstone's commit mark was durable. After a crash it listed the old payload as committed predecessor, and the members that had purged copied it: discarded data returned (promise 2, R10). | 1 of 670,000 | Confirmation waits for durable commit marks. |

Defects 4 and 7 share a cause: a commit mark was treated as harmless because it is true. It is true,
but applying it late or losing it changes which payload a node keeps.

## Errors in the checks

- The search never released an initial value that no read returned, so writes to clones failed. The
  brute-force comparison had no initial values.
- A node ran for one more step after its disk lost power, and flagged intact payload as damaged.
- A node marks its own record committed when a partner has the same ballot, before that record is
  durable. Nothing is reported until it is, so only durable commits count as required now.
- A purge can remove a record while a reply that lists it waits for a sync.
- Two overlapping rollbacks could restore the newer state, and the final deletion could fail a running write.
- Schedules that require rollback detection restarted a node before the only witness, a gateway, had
  noticed the power loss. They now wait for that. The window is real: it is part of R9's limit.
- One history of 162 requests exceeded the search limit. It is undecided. Synthetic histories of 100
  mostly concurrent requests did not reproduce it in 2,000 attempts.

## The final runs

| Commit | First seed | Passed | Rollback limit | Failed |
| --- | --- | --- | --- | --- |
| b197e5a | 2,000,000 and 2,050,000 | 84,706 | 470 | 0 |
| b70364b with the checks of de4c23d | 3,000,000 | 8,241 | 51 | 0 |
| ac9181d | 4,000,000 | 133,345 | 857 | 1: seed 4026773, defect 8 |
| ac9181d | 0 | 1,049,653 | 6,344 | 3: seeds 232356, 590075 and 719495 |
| b178563, which fixes defect 8 | 5,000,000 | 32,191 | 219 | 0 |
| b178563 | 0 | 1,049,661 | 6,336 | The same 3 |
| 146d8d1, which corrects two checks | 0 | 1,049,664 | 6,336 | 0 |

The runs from seed 0 are complete. The others were stopped, and their counts are the last that they printed.

### Defect 8: a restart forgets credits

A gateway spent eight credits of a small node, which received none of the writes. All processes lost
power before the commit marks were durable. After the restart, repair took the slots that had backed the
credits, and with another member down the write-back did not fit: reads failed (promise 3). This occurred
once in 1.19 million schedules, and never in the 1,056,000 from seed 0, so a clean run of that size does
not show that such a case is closed.

| Option | Assessment |
| --- | --- |
| Journal a bound on the reserved slots, and retain that many after a restart | Also covers new blocks, but changes the disk format and puts a sync before some grants (reasoning, not built) |
| Retain 512 slots from every class for 6 s | Stalls new blocks on a 256 MiB node above about 85% after each restart (reasoning, not built) |
| Payload repair leaves 512 slots free for 6 s after a restart | Chosen. It delays repair only on a node with less than 32 MiB of free space. |

`reads_blocks_missed_by_member_that_lost_their_credits_in_restart` fails without it. The fix is partial:
new blocks and relocation can still take the slots, and several connections can hold more than 512
credits. The first option [replaced it later](write-back-space.md).

The first version also applied to a node's first start, and failed
`leaves_share_of_full_member_free_while_other_two_can_commit`. That test expects a resolution to choose an
unacknowledged write, which depends on the order of the replies to its prepare. It is unchanged, and
another change of timing can fail it again.

### Errors in the checks

| Failure | Cause | Correction |
| --- | --- | --- |
| Seed 232356, R8 | The joiner had the payload at its activation. A second later it accepted a newer committed version without payload, as R1 permits, and lost power. The check runs again after recovery. | A vote for a newer version in a later epoch excuses the copy. |
| Seeds 590075 and 719495, search limit | Histories of 65 and 103 requests were undecided after 2,000,000 states. Z3 found a valid order for each from a separate encoding. | Short searches in shuffled orders follow, and decide both. |
| "Is not repaired", in the [specification audit](specification-audit.md) | A lost heartbeat delays the next by 5 s, so the node missed the 4 s period with the short scrub interval. `scrubs_damaged_payload_after_heartbeat_was_lost` fails in that way under the old check. | The period starts when the node has the interval, and lasts 3 s. |
| R9, in the same audit | A pending rollback outlived the snapshot that restored the lost entries. | The next recovery evaluates it again, against the highest lost position. |

The audit's two seeds were not recorded, and seeds 0 to 19,999 at afd75c3 have no failure. The cause of
the R9 failure therefore rests on its description and on the code, not on a reproduction.

The first version of the scrub test passed under the old check too, because a command now pushes its
setting to the nodes. Only running it against the old check revealed that.

## A gateway that never learned the outcome of a change

Seed 139083 at 3652d28, one of 3,168,000 schedules. A group had two voters during a change, the controllers were
down, and one voter refused connections. The members aborted the change, so the group had a majority again. But each
read failed on the refused connection before the other voter's reply arrived, and dropped that reply with the new
epoch in it. Fetching the state by revision did not help, because an outcome has no revision until the controllers
record it. In other schedules the reply had sometimes won that race. An attempt that finds no majority now fetches
the group's entry from all its members.

## Four failures in the audit's schedules

From 1,014,000 new seeds at 7f063ad, after two million others had passed.

| Seed | Fault | Fix |
| --- | --- | --- |
| 12074826 | **A discarded block returned.** A member confirmed a purge, and its disk was rolled back to just before the commit mark. No process had seen a later log position. Repair then copied the pending tombstone's predecessor to the others | A purge exchanges and stores log positions |
| 12817855 | `ENOSPC` with ample space: a new partner's grant took all spare rows before the other grant had shrunk | A grant rises by at most half of the spare rows |
| 12437131 | The check expected a rollback to be detected whose only witness shared no group with the node. R9 asks only partners | The check counts only partners and gateways |
| 12867345 | The check read a block 1 ms after the node had found its damage | It first waits for the repair of damage that the node has already flagged |

## A rollback that the check measured too late

Seed 22370083 at 6c5f23f, one of 1,008,000; as many other seeds had passed on a08e8d2. All processes lost power, and a bit of a node's
last unproven payload flipped during its recovery. The node took that frame for a torn one, and every witness was gone, which is the
documented rollback limit. The check missed the rollback, because it read the log's end after the start had appended as many entries
as were lost. It now reads the recovered end, like the check for damage that precedes a start.

## A million schedules before release 0.2.0

Three campaigns ran on other machines. Each found faults that some thousand local schedules had not.

| Commit | Schedules | Failures | Cause |
| --- | --- | --- | --- |
| 5e90399 | 240,000 | 4 | Product: a write-back was refused when the key's chain of pending versions was full |
| | | 7 | Product: an underflow in the count of settled slots |
| | | 11 | Checker: a second start after an injected rollback |
| e4acc9b | 1,024,000 | 3 | Product, a wrong answer: [a read during the end of a flatten](flatten.md) |
| | | 50 | Checker: the epoch of a write that failed while its accepts were queued |
| | | 33 | Checker: [a stop without a member](torn-or-damaged.md) after an injected rollback |
| | | 2 | The simulated quorum timeout of 200 ms ended a write during a replica set change |
| | | 1 | The slots retained under R15 were not available on a node of 11 slots |
| 9007bcb | 1,024,000 | 1 | Product: the same check of R15, one slot short (seed 70380716) |
| | | 1 | Product: one member still lacks a block after 600 s; two hold it (seed 70529312) |

The three wrong answers had the same message as the 50 errors of the checker. They showed only after those were gone.

The two timeouts were not fixed, and did not recur. Of the schedules on 9007bcb, 4,329 ended at the rollback limit, which the check
[did not prove](rollback-witnesses.md).

### The three defects that these campaigns left

Each was reproduced on its own commit, and has a directed test and a mutant.

| Seed | Cause | Fix |
| --- | --- | --- |
| 70380716 | Commit marks freed nine slots, and the data file shrank toward a lowered quota. The marks were not durable, so after a kill 21 of its 23 slots were required again | The shrinker flushes the log first, and counts released slots as used |
| 60745695 | A joining node crashed between `BeginChanges` and the reply. Its copies were surplus after the restart, and the file shrank. Then the map named it as joining, which made them required without admission | They stay surplus unless the node has stored the decision that precedes its proposal of the activation |
| 70529312 | Damage destroyed the journal records with four volumes. A later record survived, which omitted them as known but carried the revision. The node took its catalog for complete, never fetched those volumes, and refused their blocks in its join and in every repair | After damage the state is complete up to no revision, and a snapshot replaces the records |

The third was worse than its message, one missing block: all blocks of those volumes kept two copies for good, and the node could pass its incomplete catalog on as complete.

The first diagnosis of 60745695 blamed `get_shrink_target` for leaving out surplus copies. Counting them there would have passed the seed, but writes can take the same slots without any
shrinking, and surplus copies below the high water mark would keep a small file above its quota. Keeping the retained slots free of surplus copies at all times would put demotion into
more reservations. Both are reasoning. The fault was the promotion.

The first test of the third defect damaged one frame in a running cluster, and passed without the fix. Recovery ends at a damaged frame, so a later record survives an earlier
one only where compaction has moved records forward. Printing the records that the seed's node replayed showed the gap.

## The last two campaigns

| Commit | Seeds | Passed | Witnesses stopped; cut off; late | Failed |
| --- | --- | --- | --- | --- |
| 4996379 | 1,024,000 from 100,000,000 | 1,019,668 | 4,101; 228; 2 | 1: [a relay delayed a witness](rollback-witnesses.md). Fixed |
| 946f492 | 1,134,000, in 34 ranges that start every 100,000 from 110,000,000 | 1,129,178 | 4,559; 254; 6 | 3 |

Each of the three kinds is a rollback with no reachable witness, which is outside the fault model. Of the 144,370 rollbacks on 946f492, 10,143 had no witness at all, and their schedules continued under all checks.

| Seeds | Failure | State |
| --- | --- | --- |
| 110712574 | A wrong answer: [zeros from the snapshot of a clone that was being deleted](flatten.md) | Fixed afterwards. No million ran on the fix |
| 110327048, 110626005 | Without any fault, a first write on nodes of 34 to 78 slots ended as indeterminate. A member had refused its accept for lack of space, and the schedule's request timeout was 200 ms | Fixed afterwards: [the deadline ended writes that had their majority](bugs/accept-refused-for-space.md) |

No campaign of a million has been free of failures in this release, and each found another rare one.

## Inconsistent restores and transient read errors

Seeds from 2,000,000,000 on restore each file from another time, tear copies within files, make reads fail for a time, and write pages that end in their own CRC-32C.
The same faults were added to the simulator of 965defd, with that version's checks:

| Schedules on 965defd | Failed | Symptom |
| --- | --- | --- |
| 1,000 | 30 | A block that stays unreadable (9), or a cluster that does not heal (21) |
| 1,200 without read errors | 1 | Members with different content for one version |

So they rarely find a bad restore; the store's random test is the denser search. A round with such a restore compares the members' copies before its overwrites.

On the fixed code they found that [readers preempt each other](bugs/readers-preempt-each-other.md), and these errors of the new checks:

| Seed | Error of the check |
| --- | --- |
| 2000000324 | It refused the documented lock of a restarted gateway on a reused name |
| 2000001448, 2000038859 | It required repair of all of a node's entries. That node lacked the space to rejoin one group, so the check is now per voting group |
| 2000013578 | It missed a rollback, because its copy of the disk kept read errors that had ended |

A node that had read errors counts as damaged for the rest of its schedule, which relaxes the checks of copy counts, R15 and R16, but not those of the history or of healing.
The fault harness for real processes still frees space before it checks healing.

Of 8,000 such schedules on 090ae00, seed 2000107949 fails, and nothing was changed for it. A partition of 1 s loses the reply to a holder's poll. The holder does not poll again while it
awaits that reply, and is fenced as silent 2.5 s after the faults have ended. One write of the check that follows the round then gets `Fenced`, which that check does not allow.
TCP would probably have retransmitted the reply; the simulated network does not.

## Two failures on dd7846f

| Seed | Symptom | Diagnosis |
| --- | --- | --- |
| 2110002386 | A discard timed out 65 s after the faults had ended | A bug of the product: [a lost request kept its window](bugs/lost-request-keeps-window.md). Fixed |
| 2110006672 | An open failed with `ClusterUnreachable` | An error of the check. Corrected |

In 2110006672, all processes lost power, and a gateway restarted while every controller and registered node was still down. The schedule then added a node, which could not register.
The check counted that node as reachable, but neither the gateway's configuration nor the catalog had its address, and it had no catalog to supply.
For this error, the check now considers only the nodes in the committed catalog.

## Two failures on da91c36

Both come from 201,000 schedules. Message traces showed that both are errors of the full-cluster check.

| Seed | Symptom | Cause |
| --- | --- | --- |
| 1320011110 | A write got `Fenced` directly after the faults | The holder's poll replies were dropped for 3 s, and a reader fenced it during that fault. The members of the first written stripes had not learned of the fence, so the check took the holder for attached |
| 1320060668 | A write got `NotFound` after the faults | The volume was replaced 9 ms earlier, and the check wrote through the deleted one's handle |

The check now repeats its first write until the gateway knows the catalog's attach epoch, and allows `NotFound` there only for another volume's identifier.
The first seed passes on later commits even without this change.
On da91c36 with only this change, both seeds pass and seed 2000107949 still fails.

The fence of seed 2000107949 is later than the faults. Renewing the session whenever a reply is overdue was rejected by reasoning: a holder that can only send would then not be fenced within 4 s.
So a session renews itself only after the leader has answered a probe on the poll's connection (`keeps_attachment_of_holder_that_misses_one_poll_reply`). A second poll instead would double the work of a leader that is merely slow.

## Four failures on 0b38e38

They come from 201,000 schedules. The seeds repeat these failures only up to 410fc838.

| Seed | Symptom | What is known |
| --- | --- | --- |
| 2140014300 | A node voted without a record | [A bug of the recovery](bugs/restored-files-lose-record.md) |
| 340058282 | A node lacked a record without evidence | It had been removed by force, and was then restored and started while the controllers were down. It sent no vote. [An undetected rollback](confirming-a-start.md#seed-340058282) |
| 340050581 | A node kept one row too few for a key that it had missed (R16) | During a drain and a flatten. Its table was nearly empty, and no request failed. Not diagnosed |
| 340056601 | The open of a snapshot failed with `NameUnconfirmed` after 2 s | Its volume was deleted by force during the open, so an error was right. The check expected `NotFound`, because every controller ran. Why the new leader did not answer in time is not known |

## Seed 2150001841 on 2c3d2353

A read got `NameReused`, which the checker did not allow. The product was right.

| Time | Event |
| --- | --- |
| 2.593 s | `gateway-0` crashes while it has `volume-0` open, and restarts. Its claim stays, for a guest that may reconnect (W2) |
| 3.942 s | A forced deletion of `volume-0` starts, together with a change of leader |
| 3.948 s | The read starts on `gateway-0`, and must first open the name |
| 4.125 s | A new `volume-0` exists |
| 4.919 s | The open ends with the new volume, and is refused (W4) |

The checker allowed this refusal on a restarted gateway if the volume that had the name at the request's start had a predecessor. Here that volume was
itself the predecessor. The checker now accepts any other volume of the name. A test in `schedule/errors.rs` has the scenario, and shows that the
refusal is still not allowed before the reuse, or on a gateway that has kept running.

## Seed 2000010240 after 6b1ca3e2

The check of R20 found a commit mark with two votes and no stored positions. The trace had three durable votes. The third was its node's first reply, and waited for its sync while the node
learned of its removal. The check named a voter by its running incarnation, so it dropped that vote. It now falls back to the catalog, and the seed passes.

## A claim that only the controllers had

Seed 3511010514 of 94b503ed let a stale guest overwrite a later writer. Its claim was only in the claim file. The restarted gateway, which had no state yet, reported it to controllers that had just lost their disks, and removed it from the file.
The comparison of the histories passed, because neither side had one. Refusing a reply without a history would fix that seed only: intact controllers can also be lost before a node has the claim.
A claim now leaves the file once two members of a group have stored it. The tests are `leaderless::refuses_guest_whose_*`. The cost is that such a guest cannot write while no group has a majority, when it could not anyway.

## Unconfirmed findings

Seed 2000000326 failed once with `StaleClaim { state: Displaced }` on a development build near 1d0ffe17. It passed on ba706529 and six other builds, and its log was not kept.
Seed 1511005258 of 94b503ed later had the same symptom, with this cause. A gateway reported the end of a claim, restarted, and opened the name without a leader under an entry that still had the claim.
It then took the missing claim for an unlock, and displaced its guest. It now does so only if `writer_revision` has risen since the open, which is the leader's own test (W5).
The test is `leaderless::admits_guest_that_opened_without_leader_under_claim_whose_end_no_node_knew`. That the first seed had this cause cannot be shown.

When random reloads were first added to the guest schedules, two of about 2,300 seeds failed, neither with a reload in its minimal steps.
Seed 3000000800 showed a stale overwrite after a controller rebuild, and 3000000010 needed a second unlock. [The first cause is fixed and has a directed test, and the second is now the rule](idle-guests-by-bare-name.md).
The reloads are now part of the schedules. Both seeds and 598 others passed with them, although a seed gives another schedule after each change of the product.
