# Review of the last protocol changes of 0.3.0

An independent model-run review tried to refute four commits and three arguments. It worked by reading, and showed two finds in the simulator. **Every other conclusion is by reading only.**
It ran no real processes and no model check. In the examples, D replaces C, and A and B remain.

| Subject | Result | Evidence |
| --- | --- | --- |
| 0e883609, the joining node as witness | No second outcome was found. Its description claimed too much | Reading |
| R9 during a change, which is older | **Hid an acknowledged write.** Fixed | Test |
| 07199307, lasting reservations | No unbounded leak or hang was found | Reading |
| c60712d0, the index by layer | No missed block was found | Reading |
| 8c0b1b07 and the argument about a damaged third copy | **Refuted** for writes of part of a block. The known issue stays | Test |
| The read window needs a pause of writes | Not refuted for sets of three members | Reading |
| Two votes need two syncs | Not refuted for two copies of the payload | Reading |

## A restore to an undecided change

A start was confirmed by the other *members* of its groups. During a change, those are the old replica set.

1. B accepts the activation, and its image is taken before it learns the outcome. A is cut off.
2. B and D acknowledge a write. Only D and B's witnesses store B's position.
3. B is restored, and reaches only A and C. Both compare its log without finding a loss, which confirms it.
4. A and B are a majority without the write, in the change's epoch and after they have ended the change again.

That takes one restore and one partition, so it is within the fault model. The rule is now that a start needs its partners *under either outcome*.
An unconfirmed voter votes on blocks only once D has compared its log too, and its partners confirm it only with D. It still votes on the change, whose abort ends the wait for a dead D.

`keeps_write_of_voter_and_joining_node_after_restore_of_voter_to_undecided_change` fails the simulator's check of promises 1 and 5 without either clause.
The change's model has no blocks and takes a confirmation as one step, so it could not show this.

`CheckReboot` still considers only the old members. That matters only if the lost vote was in a read without witnesses, which is already a [condition](../docs/guarantees.md#restored-machines).

## The joining node as witness

| Attempt | What prevents it |
| --- | --- |
| A restored member reports to D before D has stored the lost vote's position | D stores no position of a start that it has seen superseded, so that phase has no certificate |
| A restored C takes the change for one that began after its start | Witnesses confirm it only with the leader's state, which has the change |
| A kill after the restore ends the wait | The journal has the uncompared reboot |
| A is restored to before its promise, and asks C with `VoteOnAborts` | No activation precedes the certificate of that promise, which exposes the restore |
| A decides again once C and D are lost | Both outcomes leave A and B, and each write of A with C or D has witnesses |
| A and B serve the change's epoch after A's restore has erased an abort | A write of A and C has witnesses, or C must compare A's log |
| A second change follows, and the image predates the first | The first change has stored the member's position on the other voter |

The changelog and the protocol said that any three of the four nodes *end* a change. A, B and D do not, as `ends_no_change_with_votes_of_both_voters_without_witnesses` shows. They serve reads without ending it. Both texts are corrected.

## Lasting reservations

| Case | Result |
| --- | --- |
| A node restarts | The gateway releases the journaled bounds once its running attempts have ended. Those use the space for admitted writes, so they do not wait for their own retention |
| A gateway reloads | It renews its attach epochs, which ends the old connections' retentions |
| A gateway is killed | Its retention ends with the *last* of its attach epochs, so one volume that nobody opens again keeps all of it. That is a [documented limit](../docs/guarantees.md#limits). It gives an early `ENOSPC` only where it exceeds 2% of the quota, and credits are at most 32 MiB per connection |
| A paused node handles a reloaded gateway's new epochs before the end of its old connections | The retention lasts until those epochs end too, although the gateway runs. It has the same bound and the same remedy |

## The index by layer

A listing reports an entry only if exactly one of the two chains has its layer, and the new scope visits every stripe with such an entry. So its result equals that of the former scan, tombstones included.
Repair, relocation and the log's replay change the index through the same two functions as a write, and a start builds the sets from every stripe and layer. A sweep that visited too little would keep space, not lose a block.

By calculation, 60 million copies above layer 0 add 23 to 45 MB in full stripes, beside the measured 2.1 GB. With one block in each stripe of each layer, they add 360 to 720 MB. Neither was measured.
Each page of a listing or sweep merges the sets of all differing layers again, and a sweep's page has 16 entries. Thousands of layers between two snapshots therefore cost CPU time, which was not measured either.

## A damaged third copy

[The argument](confirming-a-start.md#a-damaged-third-copy) rests on "no copy of the new content exists". For a write of part of a block, one can.

1. All three members accept a write of page 1. C has it as a patch in its log, without a commit mark.
2. A and B are restored, and C's disk damages page 0 of that block.
3. The adoption reads the whole block from C, fails, and skips the version. A and B return the previous page 1.

But C's patch and the base on A and B are intact, and their combination is right in both of the argument's executions. A protocol that does better adopts the patch with its base version.
`keeps_unmarked_patch_of_damaged_base_after_two_restores` is the expected failure, and `keeps_unmarked_patch_after_two_restores` passes without the damage.
That needs a new message and a new path through the adoption, for three simultaneous faults. It was not built.

If a written page is damaged, the argument was not refuted. It assumes one sync before the acknowledgement, which is a goal and not a promise: a synced commit mark on C would give `EIO` instead.

## The read window of a change

[The argument](outcome-of-a-change.md#what-remains) holds: a write becomes visible at one step of one node, and one of two disjoint pairs cannot observe that step. It has two limits.

- It assumes that the replica set always has three members. If it has four during the window, a majority is any three, which now serve reads. Promise 3 says two of three members, so the known issue stays.
- It shows only that no write can become visible while both pairs serve reads. The pause for D's last copy and three round trips is the cost of one design, not a lower bound.

## Two syncs for two votes

[The argument](two-vote-latency.md#two-syncs-in-series-are-necessary) holds while only the two voters have the payload. Witnesses that reply from memory, and stop counting after their own reboot, are its fourth design: they add a wait after a power loss.
It rejects further copies of the payload for their cost, which was not measured, and not as impossible.
