# Review of the adoption, forwarded positions and paced writes

An independent model-run review tried to refute the changes to the protocol, the store and the transport since 8c19da7f. It worked by reading, confirmed one find in the simulator, and then recorded requests during faults.

## The adoption

No schedule within the fault model was found. The condition on two restored members claimed that each remaining case would cost a second sync per write, and no argument was written down.
[It is now](confirming-a-start.md#what-no-protocol-can-detect), and it holds only where the third member is silent or lacks the write. In two cases the third member listed the write, and the node skipped it. Both [were fixed later](confirming-a-start.md#completing-the-adoption).

| Case | Evidence | A protocol that does better |
| --- | --- | --- |
| The node stores a later fence, and starts again before it has adopted. The second start takes that fence for one under which it may have voted | `keeps_unmarked_write_of_last_second_after_two_restores_later_fence_and_restarts` reads the previous content. The same test without the restarts passes | Journal the first start's fences, and the partners from which it has adopted |
| The node has no slot for a pending record | By reading `Adoption::store_entry` | Use the slots that R15 retains for such versions |

## Schedules that failed to refute

| Change | Attempt | What prevents it |
| --- | --- | --- |
| Adoption | A dead writer's record is adopted after a read that did not see it | That read's voters have the later fence in their recovered log |
| | Witnesses confirm the start while a partner is listing | The first round awaits each partner's adoption or its timeout |
| | B is restored after A has skipped the adoption because of B | B's image has A's previous boot, so B adopts from C |
| | A record returns after its tombstone was purged | The group epoch must match, and the partner's boot must fit its stored position |
| Forwarded positions | The writer reaches only some members, or a member restarts with positions in memory | The member that lacks them asks, and so does every start |
| | A restored node reports before its forwarded position is journaled | `store_report` stores that position first |
| Repeated read | It returns a value without a certificate | It is a whole read with the same context |
| Forced attach | A snapshot or revert skips a group | Their scope has no down nodes |
| Floor's listing | It reports an entry or fence that a crash undoes | It awaits the listed keys and the journal |
| Queue for space | A write holds a permit and awaits a write that needs one | It has its block locks already, and releases the poll lock first |
| Compaction | A resident entry before the tail is not appended again | An insertion moves an existing key to the end of the list |
| Background NBD writes | A reload saves bytes that were sent, or a probe counts an old acknowledgement | Both await the background write |
| Paced writes | A write fails with unsent parts, or a later request takes their credits | All parts leave within 20 ms or at the first failure, and the node keeps spent credits |
| | A block is unlocked twice, or before its certificate | Each block is in one part, which ends only when it is complete |

Nothing was found in the path check, the parallel index build, the block copy, the ciphers, the network threads or the session renewal either.

## Changed tests

Every changed test is as strict as its predecessor, or stricter. One was deleted, and its successor runs the same scenario with a limit of 10 s instead of 60. No mutant was deleted, and the test runner retries nothing. These gaps remain:

| Gap | Cause |
| --- | --- |
| No test adopts through `ListRecentEntries`, which a partner of an earlier build needs | The only one now uses `ListDifferentEntries` |
| The simulator runs no cluster that has witnesses and forwards no positions, as those of 4 to 15 nodes do | It forwarded from 4 nodes on. Odd seeds, and a second run of the rollback scenarios, now have the product's threshold. Deleting the setting would need schedules of 16 nodes, in which most faults miss a group's members |
| The handler fuzzer skips the four `Delegate` methods | They do not run on a virtual clock |
| A light volume's burst beside a slow disk has only a unit test | Its simulated test passed under the mutant |

One mutant of R1 became two guards. The check of R20 now counts a vote that it had dropped, and still requires that vote's message.

## Recorded requests during faults

These runs used a debug build of 2508f8bd on tmpfs, beside the CI run, once each. None broke a promise. Each checks reads and snapshots against the history, permits an error only with its documented cause, and ends with `fsck`.
The runs marked *large* used a modified copy of `recorded_operations.py`: it adds requests of up to 1 MiB, and reboots of two, three or all nodes, half of them with a gateway.

| Run | Nodes | Duration | Extent | Longest request |
| --- | --- | --- | --- | --- |
| `qblock-faults --faults reboots`, six racks | 18 | 142 s | 39,228 writes and 200,360 reads; a power loss with a dead rack, and a restore; 37 `ENOSPC` | 25 s |
| `qblock-faults` | 7 | 89 s | 5,920 writes and 51,363 reads; 4 `ENOSPC` | 18 s |
| `qblock-faults --faults disks` | 7 | 73 s | 8,233 writes and 19 power losses of nodes, at only 35% of the quotas | 10 s |
| Reboots, large | 16 | 107 s | 70,000 writes and 111 reboots of nodes | 5 s |
| The same, with every second node on 8c19da7f; twice | 16 | 70 and 59 s | The cluster did not fill | 5 s |
| `reloads`, large | 5 | 72 s | 74 reloads | 7 s |
| `mixed` | 5 | 78 s | 10 `ENOSPC` | 10 s |
| `leaderless` and `growth`, large | 5 to 7 | 46 and 39 s | | 6 s |

The first run with two builds ended 10 s after a reboot, with 8 blocks that lacked a copy. The second was to wait for repair, and had none at its first check. The longest requests were not traced.
The runs did not count paced writes or adopted records.
