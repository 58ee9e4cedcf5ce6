# Showing that the tests detect a missing rule

A passing suite says little about a rule that no test depends on. `scripts/mutants/check.py` removes
one clause at a time and requires a named test to fail.

## Options

Only the last one was built; the others were rejected by reasoning.

| Option | Cost |
| --- | --- |
| `cargo-mutants`, or one patch per mutant | One build per mutant, and generic mutants do not correspond to rules |
| A Cargo feature with switches in the source | Mutation code in every file that enforces a rule |
| Guarded edits in one copy of the workspace | Anchors can go stale, so one that does not match exactly once stops the script |

One run of 101 mutants took 65 s, of which 54 s were the build, on 32 shared cores with the
dependencies already built.

## What failed

- **Power-loss tests passed by luck.** The simulated disk keeps an unsynced write at random, and with
  one seed four mutants that reply before the sync survived at one time or another. The tests now run
  after 16 different disk histories.
- **A test could not fail.** `keeps_log_space_across_more_restarts_than_log_has_pages` read a counter
  that each restart resets. It now reads it after every restart.
- **A test checked R7 too early.** `keeps_write_that_commits_after_last_fetch_of_joining_node` asserts
  that the leaving member did not vote, and passed with the rule removed.
- **One seed gave the riskiest-first order by chance.** The test now uses eight.
- **Layered checks hide mutants.** Removing the client's epoch check before a retry changes nothing,
  because the nodes refuse the old ballot. The mutant has to restart the whole write.

Two clauses have no mutant, because no line implements them: a drop never schedules a repair (R13),
and one function frees payload (R12).

## Mutants

89 mutants remove a clause of R1 to R14; 37 of them name a test that was written for this check. The
rest cover first drafts of the design and the order of repair. `scripts/mutants/mutants.toml` has each
test's crate and target.

| Mutant | Change | Test |
| --- | --- | --- |
| `R1.accept-before-sync` | An accept is answered before it is durable | `durability::keeps_accepted_record_after_power_loss_at_reply` (new) |
| `R1.read-before-sync` | A read reports a record that is not durable | `durability::keeps_record_that_read_reported_during_its_accept` (new) |
| `R1.listing-before-sync` | A listing reports a record that is not durable | `durability::keeps_record_that_listing_reported_during_its_accept` (new) |
| `R1.accept-without-payload` | An accept succeeds after its staged payload was dropped | `staging::refuses_late_accept_after_release_or_timeout` |
| `R1.exception-for-pending-version` | A full node accepts a pending version without payload | `voting::accepts_without_payload_on_full_node_only_if_version_is_committed` |
| `R1.no-exception` | A full node never accepts without payload | `voting::accepts_without_payload_on_full_node_only_if_version_is_committed` |
| `R1.unverified-recovery` | Recovery keeps a record whose payload was torn | `damage::restores_previous_version_when_payload_of_unproven_record_is_torn` (new) |
| `R1.one-vote-acknowledges` | A write is acknowledged after one vote | `replication::detaches_uncleanly_with_unresolved_write` |
| `R2.no-reservation` | Accepts are sent without credits or staging | `space::sends_no_accept_for_request_whose_last_stripe_does_not_fit` |
| `R2.no-release` | A refused request keeps its reservations | `space::sends_no_accept_for_request_whose_last_stripe_does_not_fit` |
| `R2.patch-without-slot` | A patch reserves no slot on a member that lacks its base | `staging::reserves_slot_for_patch_only_on_member_without_its_base` (new) |
| `R2.refusal-after-accept` | A failure after the first accept is reported as a refusal | `replication::detaches_uncleanly_with_unresolved_write` |
| `R3.ignores-prepared` | The promise omits the prepared ballot | `voting::rejects_accept_below_prepared_ballot` (new) |
| `R3.ignores-accepted` | The promise omits the accepted ballot | `voting::rejects_prepare_below_accepted_ballot` (new) |
| `R3.ignores-fence` | The promise omits the fence | `voting::rejects_write_back_below_fence` (new) |
| `R3.serves-fenced-gateway` | Requests of a fenced gateway are served | `attachment::does_not_acknowledge_discard_from_cached_zeros_after_takeover` |
| `R3.promise-before-sync` | A prepare is answered before it is durable | `durability::keeps_promise_after_power_loss_at_reply` (new) |
| `R3.fence-before-sync` | A new fence or epoch is confirmed before it is durable | `voting::recovers_latest_fence_after_power_loss_across_journal_snapshots` |
| `R3.listing-across-epochs` | Repair installs a listed record in a later group epoch | `purge::ignores_listing_from_epoch_before_purge` (new) |
| `R3.hint-across-epochs` | Repair installs a hinted record in a later group epoch | `purge::ignores_hinted_entry_from_epoch_before_purge` (new) |
| `R3.retry-after-fence` | A fenced gateway attaches again and retries a sent write | `attachment::does_not_retry_sent_write_after_takeover` |
| `R4.lowest-ballot` | A read takes the lowest ballot | `replication::never_returns_older_version_after_read_of_pending_write` (new) |
| `R4.no-write-back` | A read returns a pending record | `replication::never_returns_older_version_after_read_of_pending_write` (new) |
| `R4.one-holder-commits` | One vote counts as a commit | `replication::never_returns_older_version_after_read_of_pending_write` (new) |
| `R4.write-back-to-minority` | A write-back needs no majority | `replication::never_returns_older_version_after_read_of_pending_write` (new) |
| `R4.no-resolution` | A reader never resolves a record that a promise blocks | `resolves_pending_record_below_the_fence` |
| `R4.resolves-to-tombstone` | Resolving an unwritten block commits a tombstone | `replication::reads_parent_after_resolution_of_unwritten_block_of_clone` (new) |
| `R4.nodes-do-not-resolve` | Nodes leave old pending records alone | `resolution::recovers_lost_commit_marks_without_prepare` |
| `R5.every-ballot-stable` | A ballot of the unclean epoch counts as stable | `resolves_record_of_unclean_epoch_unless_all_members_report_it` |
| `R5.no-absence-floor` | Two replies make an unwritten block stable | `resolution::hides_unfinished_write_after_restarted_gateway_has_read_the_block` |
| `R5.takeover-is-clean` | A takeover sets no unclean mark | `resolution::hides_unfinished_write_after_restarted_gateway_has_read_the_block` |
| `R5.reads-after-indeterminate` | A gateway reads without resolving its indeterminate write | `replication::never_shows_indeterminate_write_after_own_read_missed_it` |
| `R5.patches-after-indeterminate` | A gateway patches without resolving its indeterminate write | `replication::patches_indeterminate_write_that_another_client_has_read` |
| `R5.detach-is-always-clean` | A detach with an unresolved write is clean | `replication::detaches_uncleanly_with_unresolved_write` |
| `R5.pass-during-change` | The background pass completes a group during a change | `group::keeps_unclean_mark_whose_pass_is_reported_during_change` (new) |
| `R5.pass-with-two-members` | The background pass completes a group without its third member | `attachment::clears_unclean_mark_only_after_three_reports_under_one_group_epoch` |
| `R5.pass-across-epochs` | The background pass combines reports of different epochs | `attachment::clears_unclean_mark_only_after_three_reports_under_one_group_epoch` |
| `R5.clears-later-mark` | The background pass clears a mark that it did not cover | `attachment::keeps_unclean_mark_that_was_raised_after_reported_revision` |
| `R6.serves-older-epoch` | A node serves an older group epoch | `purge::refuses_delayed_write_after_its_tombstone_was_purged` |
| `R6.serves-newer-epoch` | A node serves a newer group epoch without adopting it | `voting::refuses_other_group_epoch_and_names_the_side_that_is_behind` (new) |
| `R6.phases-across-epochs` | A write-back uses a later epoch than its read | `purge::does_not_write_back_record_that_was_read_in_epoch_before_purge` (new) |
| `R6.resends-finished-write` | A finished write is resent to its third member under a newer epoch | `purge::refuses_delayed_write_after_its_tombstone_was_purged` |
| `R6.concurrent-changes` | A second change starts during the first | `group::issues_no_other_epoch_while_change_is_in_progress` |
| `R6.purge-during-change` | A purge raises the epoch during a change | `group::issues_no_other_epoch_while_change_is_in_progress` |
| `R6.members-never-abort` | Members never end a change by themselves | `change::new_gateway_reads_when_controllers_and_any_node_fail_at_any_step_of_change` |
| `R6.abort-overrides-activation` | An abort ignores an accepted activation | `change::completes_activation_that_only_isolated_joining_node_knows_to_be_decided` (new) |
| `R7.leaving-member-votes` | The leaving member votes during a change | `change::leaving_and_joining_members_keep_required_copies_but_do_not_vote_during_change` (new) |
| `R7.joining-member-votes` | The joining member votes during a change | `change::leaving_and_joining_members_keep_required_copies_but_do_not_vote_during_change` (new) |
| `R7.change-with-member-down` | A voluntary change starts while another member is down | `group::replaces_only_member_that_is_down_and_only_without_hold` |
| `R7.ignores-hold` | A member under a maintenance hold is replaced | `group::replaces_only_member_that_is_down_and_only_without_hold` |
| `R7.no-early-replacement` | The grace period applies although another member is full | `planner::replaces_member_within_grace_period_only_once_another_member_is_full` |
| `R8.one-source` | The joining node does not hear the second member | `catch_up::takes_higher_of_two_pending_records_whichever_member_holds_it` (new) |
| `R8.lower-record` | The joining node takes the lower record | `catch_up::takes_higher_of_two_pending_records_whichever_member_holds_it` (new) |
| `R8.no-promise` | The joining node takes no promise | `change::joining_node_takes_pending_record_and_promise_from_different_members` |
| `R8.no-floor` | The joining node takes no absence floor | `change::joining_node_takes_fence_and_absence_floor` |
| `R8.no-fence` | The joining node takes no fence | `catch_up::takes_fence_from_members_when_no_heartbeat_delivers_it` (new) |
| `R8.no-last-pass` | Nothing is copied under the new epoch | `change::keeps_source_copies_when_drain_target_fills_midway` |
| `R8.activation-before-sync` | Activation is proposed before the last pass is durable | `catch_up::syncs_last_pass_before_proposing_activation` (new) |
| `R8.activation-without-payload` | Activation needs only the payloads that reachable members supply | `catch_up::keeps_leaving_member_that_does_not_supply_the_last_intact_payload` (new) |
| `R8.unverified-reuse` | An earlier copy is reused without verification | `catch_up::replaces_damaged_surplus_copy_before_activation` (new) |
| `R8.keeps-earlier-state` | The joining node keeps entries that no member has | `purge::returning_node_discards_surplus_copy_of_purged_block` |
| `R9.member-is-node` | A member is identified by its node alone | `rejoin::wiped_node_does_not_vote_after_its_rejoin_aborts` |
| `R9.ignores-witnesses` | A rolled-back disk keeps its incarnation | `rejoin::rolled_back_node_rejoins_and_copies_only_lost_block` |
| `R9.votes-before-comparison` | A restarted node votes without hearing from another member | `rejoin::detects_rollback_from_stored_partner_witness_without_controllers_or_gateways` |
| `R9.no-comparison-on-connect` | A new connection does not repeat the comparison | `rejoin::detects_rollback_from_hello_of_gateway_without_partners_or_controllers` |
| `R9.ignores-damage` | Damaged metadata keeps its incarnation | `rejoin::node_with_damaged_record_table_rejoins` |
| `R9.waits-for-resolution` | A restarted node abstains until its pending records are resolved | `rejoin::two_members_vote_after_power_cut_with_pending_records_and_no_controllers` |
| `R9.automatic-rebuild` | A node may rebuild a group that lost its majority | `group::lets_only_administrator_change_group_that_lost_its_majority` (new) |
| `R10.no-confirmation` | A tombstone is purged although a member lacks it | `purge::keeps_tombstone_until_all_three_members_hold_it` |
| `R10.same-epoch` | A purge raises no epoch | `purge::refuses_delayed_write_after_its_tombstone_was_purged` |
| `R10.no-adoption` | A purge does not wait until all members adopt the epoch | `purge::keeps_tombstone_until_all_three_members_confirm_raised_epoch` |
| `R10.purges-hiding-tombstone` | A tombstone that hides a snapshot or parent is purged | `purge::keeps_tombstones_that_hide_snapshot_or_parent` |
| `R11.drops-predecessor-at-accept` | A version is dropped before its successor commits | `blocks::keeps_each_version_until_a_successor_commits` |
| `R11.demotes-required-copy` | Demotion drops a required copy | `drops::refuses_drop_of_required_copy_with_unrelated_evidence` |
| `R11.surplus-before-activation` | The leaving member releases its copies when the change begins | `change::leaving_and_joining_members_keep_required_copies_but_do_not_vote_during_change` (new) |
| `R11.pending-record-hides-layer` | A pending record makes a lower layer unreachable | `reclamation::keeps_lower_layer_until_hiding_record_is_committed` |
| `R11.absence-is-deletion` | A volume that the catalog does not list counts as deleted | `reclamation::keeps_entry_of_volume_that_catalog_does_not_list` (new) |
| `R12.unguarded-drop` | A drop does not compare the selected version | `drops::refuses_drop_of_copy_rewritten_after_selection` |
| `R12.read-does-not-renew` | A read leaves the generation unchanged | `drops::refuses_drop_of_copy_renewed_after_selection` |
| `R12.ignores-promotion` | A drop does not notice a promotion in between | `drops::refuses_drop_of_copy_made_required_and_surplus_again_after_selection` |
| `R13.no-receiver-limit` | A relocation may use the recovery reserve | `admission::refuses_relocation_above_write_limit` (new) |
| `R13.receiver-ignores-fill` | The receiver does not compare its fill with the source's | `admission::refuses_relocation_that_reaches_fill_of_source` (new) |
| `R13.source-omits-fill` | The source does not state its fill after the move | `admission::keeps_group_whose_move_would_leave_receiver_fuller_than_source` (new) |
| `R13.no-reservation` | An admitted transfer reserves nothing | `admission::counts_admitted_slots_as_used_during_transfer` (new) |
| `R14.discard-needs-slot` | A discard needs a free slot | `space::sends_no_accept_for_request_whose_last_stripe_does_not_fit` |
| `R14.discard-needs-row` | A discard or overwrite needs a free row | `full_table::reads_overwrites_discards_and_restarts_until_returning_member_permits_purge` (new) |
| `R14.hiding-discard-uses-reserve` | A tombstone for a new key may take the reserved rows | `space::overwrites_and_deletes_when_tombstones_fill_table` |
| `R14.no-compaction-reserve` | Mutations may take the log space that compaction needs | `space::compacts_log_with_pending_patches_after_mutations_have_filled_it` (new) |
| `R14.restart-needs-log-space` | Each restart consumes log space | `open::keeps_log_space_across_more_restarts_than_log_has_pages` |
| `space.no-overwrite-share` | An overwrite is admitted like a new block | `space::completes_large_overwrites_that_compete_with_small_ones_on_full_cluster` |
| `space.every-overwrite-uses-reserve` | An overwrite after a snapshot may use the reserve | `space::refuses_overwrite_after_snapshot_on_full_cluster` |
| `space.repair-limit-below-write-limit` | Repair stops at 95% | `planner::replacement_stops_at_repair_limit_without_relocation_and_finishes_after_nodes_are_added` |
| `space.high-water-at-90-percent` | High water is at 90% | `reclamation::keeps_cached_copies_when_required_copies_take_94_percent` (new) |
| `space.unordered-waiting` | Later writes take the space that an earlier one waits for | `space::gives_freed_space_to_waiting_write_before_later_writes_of_another_client` (new) |
| `space.overwrites-block-new-blocks` | Overwrites in progress count against the write limit | `space::admits_last_new_blocks_while_overwrites_occupy_their_share` (new) |
| `space.unclean-mark-postpones-purge` | Records that an unclean mark protects count as unpurgeable | `full_table::reads_overwrites_discards_and_restarts_until_returning_member_permits_purge` (new) |
| `space.repaired-tombstones-fill-table` | Repair fills the record table with tombstones that cannot be purged | `full_table::reads_live_blocks_through_member_that_missed_more_tombstones_than_it_has_rows` (new) |
| `snapshot.unconfirmed-cache` | A snapshot read trusts a version cached before the seal | `read_copies::reads_hot_snapshot_block_without_requests_but_confirms_hot_head_block` |
| `repair.unordered-repair` | Repair ignores the number of copies | `priority::repairs_blocks_with_one_reachable_copy_first` (new) |
| `repair.unordered-replacement` | Replacement ignores the number of copies | `priority::replaces_member_first_in_groups_that_have_last_copies` (new) |
| `repair.ignores-latency` | Repair does not yield to foreground latency | `priority::slows_repair_to_minimum_rate_only_while_foreground_latency_exceeds_target` (new) |
| `repair.paces-last-copy` | Repair of a last copy is paced | `priority::repairs_last_copies_without_regard_to_foreground_latency` (new) |
| `repair.paces-last-copy-in-replacement` | Replacement paces last copies | `priority::paces_replacement_except_for_last_copies` (new) |

## Counterexamples to the first drafts of the design

Each draft is also a mutant, which shows that its test reaches the counterexample.

| Draft | Mutant | Directed test |
| --- | --- | --- |
| A joining node copies from any majority | `R8.one-source` | `catch_up::takes_higher_of_two_pending_records_whichever_member_holds_it` (new) |
| A queued write is resent under the new group epoch | `R6.resends-finished-write` | `purge::refuses_delayed_write_after_its_tombstone_was_purged` |
| A fenced gateway attaches again and retries | `R3.retry-after-fence` | `attachment::does_not_retry_sent_write_after_takeover` |
| A gateway patches after an indeterminate write | `R5.patches-after-indeterminate` | `replication::patches_indeterminate_write_that_another_client_has_read` |
| A restarted node waits for resolution | `R9.waits-for-resolution` | `rejoin::two_members_vote_after_power_cut_with_pending_records_and_no_controllers` |
| A torn write is kept and flagged as damaged | `R1.unverified-recovery` | `damage::restores_previous_version_when_payload_of_unproven_record_is_torn` (new) |
| Resolving an unwritten block commits a tombstone | `R4.resolves-to-tombstone` | `replication::reads_parent_after_resolution_of_unwritten_block_of_clone` (new) |
| No record is accepted without payload | `R1.no-exception` | `voting::accepts_without_payload_on_full_node_only_if_version_is_committed` |
| The background pass finishes during a change | `R5.pass-during-change` | `group::keeps_unclean_mark_whose_pass_is_reported_during_change` (new) |
| Only controllers end a change | `R6.members-never-abort` | `change::new_gateway_reads_when_controllers_and_any_node_fail_at_any_step_of_change` |
| Activation needs only reachable payloads | `R8.activation-without-payload` | `catch_up::keeps_leaving_member_that_does_not_supply_the_last_intact_payload` (new) |
| A member is identified by its node | `R9.member-is-node` | `rejoin::wiped_node_does_not_vote_after_its_rejoin_aborts` |
| Controllers raise an epoch at any time | `R6.purge-during-change` | `group::issues_no_other_epoch_while_change_is_in_progress` |
| Snapshot reads need no confirmation | `snapshot.unconfirmed-cache` | `read_copies::reads_hot_snapshot_block_without_requests_but_confirms_hot_head_block` |
| Every overwrite may use the reserve | `space.every-overwrite-uses-reserve` | `space::refuses_overwrite_after_snapshot_on_full_cluster` |
| Repair stops at 95% and new blocks at 97% | `space.repair-limit-below-write-limit` | `planner::replacement_stops_at_repair_limit_without_relocation_and_finishes_after_nodes_are_added` |
| High water is at 90% | `space.high-water-at-90-percent` | `reclamation::keeps_cached_copies_when_required_copies_take_94_percent` (new) |
