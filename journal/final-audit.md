# The final audit

A model that had written none of the product listed the promises in the design, the README and `docs/`, read every product
change since dece114, and recorded client histories under faults on a34f55c, after the last fix. It changed no product code.
[The manual](../docs/testing.md) has the totals.

No run lost an acknowledged write within the fault model, returned wrong data or failed a read. **None of the five promises was
broken. The design's statement that out-of-space means a cluster without room does not hold in two cases.** The manual
describes both, and neither is fixed.

## Promises and their evidence

A name in code font is a scenario of `scripts/check-scenarios.py`. Checks marked "directed" used a script that is not in the repository.

| Promise | Verdict | Evidence |
| --- | --- | --- |
| 1: durable on two nodes | Holds | Histories through 28 kills of all processes and 22 power losses. A missing sync shows only in the simulator |
| 2: no older version; atomic blocks; hand-over | Holds within the rollback limit | Every history is linearizable; 13 writes got `EIO` and count as indeterminate. 5,622 simulated schedules ended at that limit, unchecked from there on |
| R5 | Holds | 237,797 reads of a sole writer; the attached reads of `check-availability.py` |
| 3: readable with a majority, also without controllers | Holds | 157 rounds of `check-availability.py`; 189 full reads during faults; `large-grants` |
| 4: `ENOSPC` and `EPERM` change nothing | Holds | No refused write was read |
| `ENOSPC` means that the cluster has no room | **Broken in two cases** | Below. None of the other 36 runs of `check-churn.py`, at 10% to 88% fill, had a refusal |
| Overwrites and discards continue when full | Holds with its documented limits | The harness's fill cycle; `repair-limit`; `large-grants` |
| 5: only safe drops; no copy lost to concurrent drops; no space leaks | Holds | Clean `fsck` and a full read after 176 quota changes and 56 drains. The simulator checks each drop |
| Repair fills no receiver; files fit the quota and are private | Holds | `repair-limit`: the fullest node stopped at 98.0% |
| Reclamation stalls no write | Holds for deletion; **new blocks can wait for a purge or a replacement** | The longest write took 79 ms in `repair-limit`. In `check-churn.py` it took 1.4 s without a fault and 9.9 s with a paused node |
| R13: movement stops | Holds | Directed: 8 nodes of 20 to 384 MiB filled to 94%, and moved nothing from 30 to 50 s later |
| An absent node's groups take 16 GiB; replacement after the grace period | Holds | `large-grants`, with nodes of 64 GiB; `long-outage`, for 5 minutes |
| Snapshots are consistent and constant; clones; reverts | Holds | 8,312 comparisons |
| Old connections cannot write after a revert or forced detach | Holds | `fencing`: 8 of each, without concurrent writes |
| A resent write is not overtaken; a rolling restart causes no error | Holds | `resent-writes`: 40 closed connections; `rolling-restart`: 12 restarts |
| Wiped, rolled-back and replaced processes rejoin unaided | Holds | 72 wipes and rollbacks; a destroyed machine with two nodes and a controller |
| A controller rebuild keeps all volumes; a group rebuild lists what may be lost | Holds | `controller-loss`: 6 rebuilds; `group-loss` |
| Start in any order; no rule depends on a clock | Holds | Power losses of all storage machines; clock steps |
| Damaged data is never returned, and is repaired | Holds | `bit-flips`: 1,200. Directed: 964 unreadable pages of a loop device under ext4, which failed 736 reads |
| Import and export; only an admin changes volumes and settings | Holds | `images`; `roles`: 30 refused commands |
| Data that 9ca45ab wrote opens after the changelog's steps | Holds | `upgrade`, after a stop and after a kill. Directed: also with a full cluster, and with a full record table |

The rollback limit is wider than its name suggests. One flipped bit in a node's last write, together with a power loss of
every process, [reaches it](simulator-findings.md#a-rollback-that-the-check-measured-too-late).

Not checked: a physical power cut or failing disk; an outage beyond 5 minutes; grants of nodes above 64 GiB, or of more than
64 nodes; absence floors beyond what the harness creates; TLS for NBD, renewal and revocation; the package and the monitor; QEMU guests;
the performance figures. The audit ran neither the test suite nor the mutants. In the harness's 64 MiB nodes the reserve is large, so they
refuse writes at about 80% fill.

## Findings

| Finding | Commit | State on a34f55c |
| --- | --- | --- |
| After a quota was cut from 256 to 24 MiB, 244 to 1,248 writes were refused in each of 3 runs at 50% fill, and 9 in 1 of 6 runs at 10% | a08e8d2 | [Fixed](relocation-planner.md#r13-kept-groups-on-a-node-that-refused-writes) by 71e9aa5 and 291c043; 17 of 17 runs pass |
| Without controllers nothing is purged, so new blocks get `ENOSPC` at 10% fill | All | **Not fixed.** Four nodes of 256 MiB took 1.2 GiB of writes first. On 71e9aa5, three of 4 GiB took 9 GiB |
| Discards that hide a parent's blocks fill the record tables, with every process running. Six nodes of 256 MiB and 14 discarded clones of 96 MiB refused new blocks in every volume at 28% to 30% fill | 71e9aa5 | **Not fixed.** 6c5f23f names the cause in the status. Deleting three clones ended it |
| In that state the health was `ok` in 2 of 4 runs | 6c5f23f | Fixed by a34f55c; it was `full` in 5 of 5 runs |

On 291c043, two more runs with a cut quota were refused, at 70% on four nodes and 77% on six. By arithmetic their data reached the write limit of the remaining capacity.

After the upgrade, 9ca45ab fails with "cannot decode the metadata journal". In 1 of 3 runs its `cluster start-process` reported success,
and that node's log was not kept.

The audit's own checks had four faults:

- `large-grants` left out the 16 MiB written before the outage, and so missed 16 GiB by 2 MiB. It now counts them.
- The upgrade of a full cluster waited for the health `ok`.
- The check that movement stops read a counter that nothing incremented. b7981cd removes it.
- The first run with unreadable pages on a34f55c lacked libfuse, and injected nothing.

## Changes that were read

The verdicts are reasoning.

| Change | Verdict |
| --- | --- |
| Early commit marks for a lagging member (9ddc5f0, 16532db) | Safe. A mark is sent only after the quorum, and a member that lacks the ballot ignores it and gets another |
| R13 compares relative fills, and has an exception for a refusing node (71e9aa5, 291c043) | **Not as strict as the original:** it admits more moves. It keeps the rule's purpose, because both nodes end below the source's earlier fill and the receiver below high water |
| A write waits for withheld space (71e9aa5) | Safe, but with full record tables a refusal can now take 20 s |
| Reports of a full table and of a long wait (6c5f23f, a34f55c) | They change only the status |
| The simulator reads the log's end at recovery (f94780a) | Correct. It excuses one more case, but only after an injected bit flip, and under the same rule as every other rollback |

## The audit of dece114

A model that had written none of the product listed the promises in the design, the README and `docs/`, tried to
break [R16](row-grants.md) with its own scenarios on real processes, and recorded client histories under faults.
It made a pass on bbd83c3, and repeated it after each fix: on 7f063ad and on dece114, there with fewer partitions and
no packet loss. The figures are from the last pass. It changed no product code.

No run on real processes lost an acknowledged write, returned wrong data or failed a read. **The last pass found none of the
five promises broken, but `ENOSPC` does not always mean that the cluster is full.** One simulated schedule of the second
pass broke promise 2, which b1b147c fixes.

### Promises and their evidence

"Directed" is a scenario of the audit that compares the volumes with a model in memory. Its script is not in the repository.

| Promise | Result | Evidence |
| --- | --- | --- |
| 1: durable on two nodes | Holds | Histories through kills and 21 power losses. A missing sync shows only in the simulator |
| 2: no older version; atomic blocks; hand-over | Holds | Every history is linearizable. 5,810 simulated schedules ended at the rollback limit |
| R5 | Holds | 223,955 reads of a sole writer; the attached reads of `check-availability.py` and of the directed outages |
| 3: readable with a majority, also without controllers | Holds | 108 rounds of `check-availability.py`; the directed outages and floors; the previous audit's 8 failed reads now succeed |
| 4: `ENOSPC` and `EPERM` change nothing | Holds | No refused write was read, also of 32 MiB, or of old and new blocks with the grants spent |
| `ENOSPC` means that the cluster has no room | **Not always** | 1 of the 46 runs that write and discard |
| Overwrites and discards continue when full | Holds with its documented limit | Also with the grants spent. With one member down and a full one that lacks most blocks, 56 of 93 overwrites were refused |
| 5: only safe drops; no space leaks | Holds | Clean `fsck` and a full read after 176 quota changes and 62 drains. The simulator checks each drop |
| Snapshots are consistent and constant; clones; reverts | Holds | 6,521 comparisons |
| Old connections cannot write after a revert or forced detach | Holds | Directed: 8 of each under four writers |
| Wiped, rolled-back and replaced processes rejoin unaided | Holds | Every run of the harness healed |
| A rollback of all controllers reuses no `volume_id` | Holds | Directed: each of 14 was detected, and the rebuild kept the lost volume |
| Start in any order; no rule depends on a clock | Holds | Power losses of all machines; clock steps |
| Damaged data is never returned | Holds | Directed: 1,200 bit flips on two nodes in turn |
| Any byte offset; export; files fit the quota and are private | Holds | Directed |

Not checked: unreadable sectors on a real device; grants of nodes above 4 GiB, or of more than 40 nodes; an outage
longer than two minutes; floors beyond their documented limit. Reconnection, import, roles, repair limits and reclamation stalls
were last checked [on earlier commits](operator-trial.md#directed-checks-on-one-machine). The audit ran neither the test
suite nor the mutants. In the harness's 64 MiB nodes the reserve is large, so they refuse writes at about 80% fill.

### Directed scenarios

| Name in the reports | Scenario | Runs | Result |
| --- | --- | --- | --- |
| `outage` | A node is killed or paused, its quota changed and, in four runs, its ext4 filled. Writes and discards on clones and snapshots spend its grants, sometimes during a drain. It returns as gateways, controllers and another node fail. Both pairs are read, with and without controllers | 15 | 1,998,592 blocks in 88 rounds; the longest read took 0.8 s |
| `depleted` | The grants are spent to the last row; then overwrites, discards and restarts | 2 | Only new blocks were refused |
| `floors`, `floors2` | 24 to 100 unclean volumes in up to 4,096 groups, with one or two nodes absent | 6 | 892,192 reads; the longest took 9.5 s, with two nodes paused |
| `fill` | Up to 5.5 GiB of new blocks on 3 to 40 nodes; in five runs one has just failed | 6 | No refusal |
| `churn` | New blocks are written and old ones discarded at full speed, with at most one fault | 46 | The run without controllers was refused with free space |

| Finding | Commit | State |
| --- | --- | --- |
| Lasting `ENOSPC` at 24% fill, although the dead node could be replaced | 770f708 | Fixed by 3074b1f |
| `ENOSPC` at 8% fill after a node was paused; stalls of 5 s without a fault | 770f708 | Fixed by 3074b1f |
| `EIO` for reads with a majority, while two other nodes were paused and floors were merging | 770f708 | Fixed by 3652d28 |
| `ENOSPC` at 12% fill during a drain | 3652d28 | Fixed by bbd83c3 |
| One write refused at 58% fill during an early replacement | bbd83c3 | Not seen since 7f063ad, but it had appeared in only 1 of 26 runs |
| Two writes refused at 13% fill after a quota was cut from 256 to 24 MiB | 7f063ad | Fixed by 71e9aa5 |
| `ENOSPC` at 7% fill without controllers, because nothing is purged | Also before R16 | A documented limit |

### Failed schedules

Seeds 12,000,000 to 13,013,999 on 7f063ad had four failures. Another 2,071,000 seeds had none on bbd83c3, which differs
by one line of the planner. So a clean million is weak evidence against a fault of this frequency.
The same seeds have no failure on dece114; the audit ran no new ones there.

| Seed | Check | Cause |
| --- | --- | --- |
| 12074826 | History | A member confirmed a purge, died 54 ms later, and was rolled back to between the tombstone's accept and its commit mark. `ConfirmPurge` carried no log position, so the rollback had no witness. Repair copied the predecessor to the members that had purged, and a resolution chose it |
| 12437131 | R9 | The only witness was a node that had received the reply to a row grant, and never became a partner. R9 does not ask it. No vote on a block was lost |
| 12817855 | No failed request with one faulty node | A new partner's grant took all spare rows, so a write got `ENOSPC` |
| 12867345 | Healing | The check read a copy 1 ms after the node had found its damage |

The last two causes are from [the entry that describes the fixes](simulator-findings.md#four-failures-in-the-audits-schedules).

### Changed checks

The audit was the second reader of these. The verdicts are reasoning.

| Change | Verdict |
| --- | --- |
| A write that a discard covered counts toward its gateway's epoch (aa83d78) | As strict. The trace shows that the write was merged with a running discard, and not lost |
| A purge implies a durable commit mark (21ed32b) | The check now assumes that; the history check and a directed test cover it |
| A key that a committed layer hides needs no row (21ed32b) | Slightly weaker. A member without the mark can still spend an uncounted row on that key, which matters only if no other is free |
| Only partners and gateways count as witnesses (b1b147c) | Narrower, but exactly what R9 states |
| Healing waits for the repair of flagged damage (b1b147c) | As strict. The wait is bounded, and the payload is still verified |

## The audit of 48492f0

A model that had written none of the product listed the promises in the design, the README and `docs/`,
read the changes to the write path, transport and log since 6435230, and recorded client histories under
faults on 48492f0. That was before R16. It changed no product code.

No run lost an acknowledged write or returned wrong data. **Promise 3 had one exception**, reproduced below.

### Promises and their evidence

"Directed" is a check by the audit on real processes. Of the tests named here, it ran none.

| Promise | Result | Evidence |
| --- | --- | --- |
| 1: durable on two nodes | Holds | Histories through kills and 24 power losses. A missing sync shows only in the simulator |
| 2: no older version; atomic blocks; hand-over | Holds | Every history is linearizable. 6,709 simulated schedules ended at the rollback limit |
| R5 | Holds | 256,777 reads of a sole writer; the attached reads of `check-availability.py` |
| 3: readable with a majority, also without controllers | **Broken with a full record table**, else holds | No read error in the harness, or in 97 rounds with a full member, a full cluster or a drain |
| 4: `ENOSPC` and `EPERM` change nothing | Holds | No refused write was read. Directed: refused 32 MiB writes |
| Overwrites continue when full | Holds with one limit, below | Directed: 3,274 overwrites of up to 2 MiB with a node down and slots retained; the longest took 12 s |
| Discard and deletion work when full; no space leaks | Holds | The fill cycle; no bytes left after local runs. 120 of 115,573 discards got `ENOSPC`, which a snapshot or an outage permits; the harness does not record the cause |
| 5: only safe drops; no copy lost to concurrent drops | Holds | Clean `fsck` and a full read after 162 quota changes and 51 drains. The simulator checks each drop |
| Snapshots are consistent and constant; clones; reverts | Holds | 6,494 comparisons |
| Old connections cannot write after a revert or forced detach | Holds | Directed: 8 of each under four writers; every later write got `EPERM` |
| Wiped, rolled-back and replaced processes rejoin unaided | Holds | Every run healed |
| Start in any order; no rule depends on a clock | Holds | Power losses of all machines; clock steps |
| Damaged data is never returned | Holds | Directed: 400 bit flips in one node's slots, then 800 anywhere in another's files |
| Any byte offset; export and `nbdcopy` return the content | Holds | Directed |
| Files fit the quota and are private | Holds | Directed, on a full cluster; logs and process identifiers were exempt |
| Repair fills no receiver; reclamation stalls no write | [Checked later](operator-trial.md#directed-checks-on-one-machine) | The scale and large-node benchmarks |
| A resent write is not overtaken; restarts cause no guest error | [Checked later](operator-trial.md#directed-checks-on-one-machine) | `reconnection`, `rolling_restart::`, `qemu_guest::` |
| Import; roles and revocation; controller rebuild; old formats open | [Checked later](operator-trial.md#directed-checks-on-one-machine) | `image::`, `access::`, `controllers::`, `stored_cluster::` |

### Findings

#### The full record table needs no discards

Three nodes of 600 MiB. One had its quota lowered to 32 MiB and missed 480 MiB of writes. After it returned,
the gateway and another node were killed. A new gateway then read 32 ranges of 1 MiB.

| State | Correct | `EIO` |
| --- | --- | --- |
| No controllers | 32 | 0 |
| Controllers running, so R5 applies | 24 | 8, after 60 s |
| Controllers killed again | 32 | 0 |
| The node has returned | 32 | 0 |

So starting the controllers could make a block unreadable. [R16](row-grants.md) has since removed the cause.

#### An overwrite can be refused

With one member down and a full one that lacks the block, 61 of 69 overwrites got `ENOSPC`, within 30 s.
Promise 1 requires that, but the manual said that overwrites always continue. It now states the condition.

#### Two changed checks were weaker

| Change | What it could hide | Correction |
| --- | --- | --- |
| The test of replacement order ignored all rebalancing (99da434) | Rebalancing ahead of a last copy | That fails again (b1a587b) |
| The simulator took any shortened log for a rollback (59901ee) | A store that loses durable entries by itself (reasoning) | Only after an injected bit flip (2f48452) |

### Code that was read

All of this is reasoning, and found no fault.

| Change | Question | Answer |
| --- | --- | --- |
| Two phases | Can a persisted payload count as a vote? | Each phase resets the tally, and a second phase without the payload is refused |
| Retention | Does a pending successor free a refused slot? | Not since db5576b |
| Revert | Can an old handle write under a new attachment? | The check repeats after each attach |
| Sends on other threads | Can frames be reordered, or a wake-up be lost? | One task owns the transport, appends deferred frames, and wakes both waiters |
| Write arena | Is a region reused or unmapped during a write? | Each operation holds a reference to its mapping |
| Four frames in flight | Can a frame count before an earlier one? | Completions are ordered, and the open count excludes frames after a torn one |
| Ticket lock | Does a cancelled waiter stall the queue? | Its guard exists before it waits, and wakes the next |

Runs on 8458209 preceded the final ones: 39 minutes and 265 steps of the harness on 4, 5 and 7 nodes, and
92 rounds of `check-availability.py`, without a violation.

The simulator's seeds 0 to 1,055,999 had 8 failures on 8ec39c5: wrong block status of a deleted snapshot,
and seven errors in two checks. 59901ee corrects them, and the same seeds have no failure on 48492f0.

## The audit before R15

Another model audited ac9181d and ae5135c, before R15, and wrote the one fix below.

### Finding: a write outlived its closed connection

Local seed 912 on ac9181d failed. The first read after a forced revert returned four pages of a write that
was sent 5.6 s earlier and was not in the snapshot. A node was paused, and a gateway had received SIGTERM.

| Guess | Evidence |
| --- | --- |
| The new connection used a stale catalog | Only one block differed, and the controllers had a leader |
| The snapshot changed (R5) | No later read of a snapshot differed |
| **The write was applied after the revert** | The gateway logged that it closed connections with unanswered requests 1.4 s before the read, and was restarted 1.2 s later |

A stopping gateway dropped its sessions after 4 s, and then spent up to 4 s detaching. Each write runs in
its own task, and one that has sent no accept attaches again when it is fenced. So a client saw its
connection end, and its write could still follow a revert, or a read through another gateway.

`qemu-io` reproduced it at the first attempt: pause two nodes, write, terminate the gateway, wait for the
connection to close, pause the gateway, revert, read zeros, resume the gateway, read the write. The failed
run's volume was already deleted, so that this was its cause is an inference from the logs.

| Option (reasoning) | Verdict |
| --- | --- |
| Make the harness wait for the process to exit | A guest cannot, so this would hide the fault |
| Cancel the writes | One that is abandoned between its phases needs resolving, and a cancelled attachment call can still succeed |
| Forbid attaching during shutdown | Fails a first write that could finish, and a write could still commit after the close |
| **Keep the connections open until the worker thread stops** | Chosen (ae5135c). Such a guest reconnects up to 4 s later |

`applies_no_write_after_closing_its_connection_on_sigterm` fails without the change. No simulated schedule
could find this: the simulator does not run the gateway's shutdown. Five earlier local runs of 92 minutes
in total had passed, and so did six of the seven here, so a clean hour is weak evidence against a fault
of this frequency.

### The simulator's failures

Seeds 0 to 1,055,999 ran on each commit.

| Commit | Passed | Failed | Ended at the rollback limit |
| --- | --- | --- | --- |
| ac9181d | 1,049,653 | 3 | 6,344 |
| b178563 | 1,049,661 | The same 3 | 6,336 |
| 146d8d1 | 1,049,664 | 0 | 6,336 |

The last step changed checks and no simulated product code. The audit was the second reader of each correction.

| Correction | Why it is as strict |
| --- | --- |
| Restart an undecided history search (2 seeds) | It only permutes the choices, and an undecided history still fails |
| R8 accepts a later vote without payload (1 seed) | It needs a reply in a later epoch, so it cannot excuse the activation itself |
| Wait for the scrub interval to reach the node | Every payload is verified as before |
| Decide a pending rollback again after restoring an older disk | The highest lost position is kept for the next recovery |

### Reading without R5 (b197e5a)

All of this is reasoning from the code.

**Promise 2 holds.** The fallback only makes every ballot count as stable. The reader still returns the highest
record of a majority once it is committed, and floors still count as accepts. A dead write is below the
fence, so it can only be resolved, which cannot undo an attached reader's resolution. A head read confirms
its version each time, so no cache carries the result into an attachment.

**R5 holds as worded,** because attached readers, snapshots and the base reads of patches never fall back.
But since deb403c a guest that restarts elsewhere is unattached until its first write. It can therefore see
a block change once where it used to get `EIO`, and "no controller answers" means only 3 s of silence.

**Promise 3 is not unconditional.** Four cases with a failed gateway, an absent member and a full one remain.
Block status has no fallback either, so an export can fail where plain reads work.

The documents now also say that an open fences nothing without a prompt leader, that a reader can fence a
running writer, and that a running gateway's unanswered write can follow a forced revert.

One fault remains unfixed: a write that gets no missed-block permit for 60 s can report `ENOSPC` although
the cluster has free space. It has changed nothing, so promise 4 holds. The permits [were removed later](write-back-space.md).

### Fault runs

| Run | Commit | Faults | Acknowledged writes | Reads | `ENOSPC` | Snapshots | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| One machine, 2 x 5 min | 9b0a13a | 62 steps | 76,421 | 411,734 | 698 | 171 | 0 |
| One machine, 4 x 10 min | ae5135c | 265 steps | 299,444 | 1,697,947 | 5,256 | 714 | 0 |
| Seven virtual machines, 350 s | ae5135c | 10 power losses of one storage machine, 4 of two and 10 of all six; 10 partitions, 3 of them one-way; clock steps of up to 45 min; a slow disk; packet loss; a destroyed machine | 317,139 | 911,943 | 827 | 250 | 0 |
| Seven virtual machines, 125 s | b178563 | 10 power losses of one storage machine and 10 of all six | 133,031 | 320,252 | 226 | 58 | 0 |
| Seven virtual machines, 125 s | ac9181d | 10 power losses of one storage machine and 10 of all six | 124,680 | 307,631 | 533 | 74 | 0 |
| One machine, 4 x 10 min | ac9181d | 253 steps | 282,464 | 1,723,578 | 6,947 | 758 | **1** |
| One machine, 3 x 7 min | b197e5a | 155 steps | 216,047 | 1,084,637 | 3,980 | 414 | 0 |

The violation is the write after a revert, whose likely cause ae5135c fixes. Four local runs on b178563 were
stopped for that fix after 3 minutes, unchecked.
