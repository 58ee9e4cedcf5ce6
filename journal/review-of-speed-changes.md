# Review of the changes for speed and limits

An independent model-run review read the changes from a40134b7 to 8d41c442, of which it had written none. It built and ran nothing, so every verdict is by reading.
It left out the benchmarks, the experiments, and the planner's choice of receivers. It found no lost data and no wrong answer.

The interruption of multi-attach writes was [undone](bugs/request-waits-for-other-group.md) after this review. The two bug cases that ran only once are repeated again.

## Rules

| Change | Attempts | Verdict |
| --- | --- | --- |
| [A joining node omits floors](floors-in-batches.md#joins) | A dead writer's record on a remaining member, on the leaving one, or among the joining node's earlier copies; a floor that rises after the listing; a fence in a reserved epoch | Not refuted. One step is inexact ([below](#a-floor-in-a-reserved-epoch)) |
| [Merges of many floors](floors-in-batches.md#merges) | A refusal or an epoch change between two pages; a failed partner; a join during the merge | Not refuted |
| One vote and one certificate for the floors of many groups | Groups that differ in their members, voters or epochs | Not refuted |
| Deferred positions of receipts; a stage that the forwarded positions cover | A receipt of another boot; a writer that forwards nothing; a stage without an accept | Not refuted |
| Purge and confirmation of rows in batches | An epoch change between listing and confirmation; a failed push to one partner; a failed batch of a group | Not refuted |
| Digest rounds that examine only changed groups | A change during a comparison; a group that is empty on one node; a node that votes only later | Not refuted |
| Skipping a slow third member | Every skip follows the certificate | Safe. The repair debt has no bound, and with hundreds of nodes nearly every volume is light |
| An interrupted multi-attach write | Another client's write, discard or purge before the repetition; a second interruption; a divided discard; a full cluster | **Refuted** for promise 4, and [fixed](#an-interrupted-write-in-a-full-cluster) |
| Larger pending limits | The sum over all partners; a silent partner | Not refuted. The accounting of R15 is unchanged |
| One copy of each set of lost groups | Deltas, base entries, and a table that does not match | Not refuted |
| Completing a damaged copy in an adoption | A page of another version; checksums of 0.2.0 | Not refuted |
| A start stops waiting for slow listings | The time can go to the node's own disk | Only two simultaneous restores are affected. Their third member now counts as silent after 15 s below 10 listings per second |

### An interrupted write in a full cluster

The hand-over ends the write's attach epoch, and so its reservations. If the nodes or the pool then filled, its repetition was refused, and the guest got `EIO` for a half-applied write.
The repetition now waits for space, and skips the pool's check. `completes_interrupted_write_whose_space_is_taken_before_its_repetition` tests the nodes' case.

A safe refusal remains. If the block is absent and its group's epoch has changed, the write gets `EIO` although no other client may have written it.

### A floor in a reserved epoch

The argument says that the joining node has a fence of at least the omitted floor. A reserved epoch has no revision, so the reply's update can lack it.
That is safe for another reason: its holder was dead before the floor, and so has sent nothing under the group epoch in which the joining node votes.

## Upgrade from 8950e675

| Used only at cluster version 5 | Used at version 4 too, and readable by 8950e675 |
| --- | --- |
| `ListVolumeEntries`, `ListFloors`, `RaiseFloors`, `ReadPartialCopy`, `ReportLostConnections`, `MeasureGrowth` | `CompareDigests` with the highest revision, whose reply advances no revision |
| `ClearedFloors`, `group_sets`, `permits_boot`, `unclosed_ids` | A report with an additional first boot; a compressed snapshot; snapshot areas in multiples of 64 KiB |

## Tests

| Test | Change | Verdict |
| --- | --- | --- |
| `slow_disk_stalls_light_volume.py`, `slow_partner_blocks_start_after_power_loss.py` | Shorter, or a longer limit and fewer attempts | Weaker, and **restored** |
| `absence_floors_exhausted_by_many_volumes.py` | 60 s from the first trim, instead of 25 s from the exhaustion. One run instead of three | **Weaker**, and it no longer checks that floors run out. The limit equals the gateway's timeout, and the simulator checks the merges |
| `group_rebuild_overflows_node_journals.py` | It also checks quotas and upgrades, but stops the rebuild after 50 groups | **Weaker** in one respect: no test in CI shows that a rebuild of this size ends |
| `usage_shows_no_growth_once_cluster_is_full.py` | One run instead of four | Slightly weaker. Each run has five measurements |
| `refuses_discard_whose_stripes_after_largest_write_lack_rows` | The setup uses up the rows that partners could still return | As strict for the clone. For its parent, a faulty discard can now be refused at its first stripe too |
| `keeps_write_of_voter_and_joining_node_after_restore_of_voter_to_undecided_change`, `creates_snapshot_after_discard_that_delays_it_beyond_drain_timeout`, the paced writes | Setup only, to reach the state under test | As strict |
| `balances_slots_at_low_fill` | It writes the uneven state directly | As strict. The load scenario stays in another test |
| `replaces_down_node_of_full_cluster_within_grace_period_in_space_kept_for_it` | Under two minutes, instead of the liveness `Down` | As strict |
| `delays_no_heavy_volume_once_third_member_takes_seconds` | A slower disk and a deeper queue, so that its mutant fails | Accepted. It was new |
| The tests of floors, exports, lost NBD clients, shared filesystems and concurrent offers | Ported to the new rules | As strict |
| Mutants `R5.merged-floor-covers-unlisted-group`, `R5.merging-excludes-no-group` | Replaced, or deleted with their code | As strict |
| Mutant `R5.merging-waits-for-silent-partners` | Deleted, although its code remains | Less coverage, of speed only |

Six new cases on real processes were heavy, or had to meet a limit of 25 or 30 s four times in a row. They now run at a low load.
