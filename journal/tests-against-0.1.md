# Do the regression tests fail on 0.1.0?

## Problem

Each fault of 0.1.0 (b706ca5) that lost data, gave a wrong answer or broke a promise got a fix and a test. Nobody had checked that the tests detect
the faults. There are three kinds of evidence, the strongest first:

- **Test:** today's test ran against the binary or the source of 0.1.0, and failed at the assertion about the fault.
- **Mutant:** the test fails once a mutant removes the fix. Most simulator tests cannot compile against 0.1.0.
- **Run:** the scenario was run separately on the binary of 0.1.0, and showed the fault.

| Symptom | Test | Evidence |
| --- | --- | --- |
| A damaged last write is discarded as torn, and the old version wins | `damaged_write::keeps_acknowledged_write_*`, `last_write::*` | Mutants `R17.damage-counts-as-torn` and `R17.frame-before-payload`, on the store's tests. Run, with a damaged payload and a damaged frame |
| A snapshot or revert succeeds without its fence | `creates_no_snapshot_while_holder_is_cut_off_with_majority`, and the next two | Mutants `fencing.seal-before-fence`, `revert-before-fence` and `minority-fence` |
| A restarted gateway lets a stale guest write over a reverted volume | `refuses_writes_of_restarted_gateway_until_unlock` | Mutant `fencing.revert-without-lock`. Run |
| The disk of a guest that has only read is deleted | `keeps_volume_open_across_gateway_restart_*` | Mutant `fencing.unrecorded-reader`. Run |
| A dead gateway's write appears on a connection that was opened earlier | `hides_dead_holders_write_from_connection_*` | Mutant `fencing.read-without-holder-check` |
| A client that a second list revokes is admitted; a version 1 list refuses everyone | `refuses_client_that_any_of_several_lists_revokes`, `applies_version_1_list_that_openssl_writes` | Run only. The case of a second authority was not run |
| Empty controllers answer that no volume exists | `never_reports_volume_as_missing_*` | Test |
| Live data counts under SNAPSHOTS | `counts_under_snapshots_only_blocks_*` | Test: 25 MiB |
| The quota counts as available on a smaller filesystem | `reports_capacity_of_small_filesystem_before_first_write` | New mutant `limits.capacity-ignores-filesystem` |
| The health is `ok` with a dead gateway | `reports_killed_gateway_across_controller_restart_*` | Test |
| The latency alert cannot fire | `raises_gateway_and_latency_alerts_in_prometheus_*` | Run: the histograms have no `+Inf` bucket |
| `EIO` while two members cannot reach each other | `partition::*` | Mutants `relay.no-floor-through-reader` and `no-comparison-through-reader` |
| Tombstones cause `ENOSPC` at 21% full | `writes_and_discards_20_times_capacity_without_controllers`, `clones::*` | Mutants `space.table-keeps-base-share` and `purge-ignores-parent-payload`. Run |
| New writes take the space of a wiped node's catch-up | `assigns_missing_copies_of_wiped_node_to_that_node`, `keeps_space_from_new_blocks_*` | Mutants `R18.*`. Run |
| The last partial sector gives `ENOSPC` | `serves_whole_last_sector_*` | Test |
| A node that is too small blocks new volumes | `creates_volume_although_node_without_groups_cannot_store_state` | **Had no test.** New mutant `limits.small-node-limits-catalog` |
| A node and a copy of its directory displace each other | `refuses_copy_of_running_node_and_keeps_original` | Test: the copy never exits |
| A dead TCP client keeps its volume; TLS 1.2 is accepted | `limits_time_that_reply_stays_unacknowledged`, `refuses_client_that_offers_only_tls_1_2` | Run only: 0.1.0 sets no `TCP_USER_TIMEOUT`, and serves TLS 1.2 |
| A snapshot fences a healthy writer after the leader falls silent | `seals_cleanly_after_replies_of_previous_leader_are_lost`, `keeps_holder_that_was_silent_only_*` | Mutants `fencing.no-leader-probe` and `silence-without-majority`. Run, below |
| The planner's fallback pushes a receiver above high water | `keeps_receivers_below_high_water_*` | Mutant `R13.fallback-competes-with-preferred-goal` |
| A refused write's slots are mistaken for those of another volume's write | `waits_for_late_release_of_refused_write_with_same_version_in_another_volume` | **Had no test.** Test, below |
| Both superblock copies are written at once | `keeps_one_superblock_copy_*` | Mutant `R17.concurrent-superblock-copies` |

Two more tests on real processes fail on 0.1.0, but prove nothing: they stop at a JSON field or a command that it lacks, before the fault.
These are `protects_volume_of_reading_guest_*` and the Prometheus test. As a control, `serves_first_volume_at_printed_uri` passes there.

## The fenced healthy writer

It had been seen once, and pausing the leader had never reproduced it. The window is narrow. The gateway's poll to the silent leader fails after 6 s, and the new
leader gives up on the holder at about the same time, but only if the command has reached it by then. A command that first waits for the old leader itself arrives too late.

So the command used a directory that omits the paused controller, and started 2 s after the pause. That gave no error in 6 runs. With a volume created just before
the pause, which starts a new poll, **0.1.0 failed three writes with `EIO` in 1 of 24 runs**. Today's code failed none in 24, which alone is weak evidence. The
snapshot ended 4.8 to 5.2 s after the pause instead of 6.0 to 6.4 s, before that poll's timeout. The simulator's test makes the race certain.

## Equal versions in two volumes

This was known only from reading, and the first two tests passed on 0.1.0. A late release on one node is not enough, and neither is an equal version in the first attempt.
With the releases to all nodes held, 0.1.0 returns `ENOSPC` at exactly the retry whose version equals that of the other volume's refused write. The comparison no longer exists.
