# Review of the known ways to lose data or answer wrongly

An independent model-run review went through every such case that 8950e675 had recorded. It had written none of the earlier arguments, and tried to refute those without a review.
It then built the fixes that were left. Arguments marked **new** are its own, and had [a second review](#second-review). Scripts are in `tests/bugs`; other tests are the simulator's. XF marks an expected failure.

The rejected attempts are in [one patch](../experiments/stale-writer-switches.patch) for e3f3eff7. `QBLOCK_MUTANT` selects one by the name given below. Each ran once.

## Fixed

| Scenario | Test |
| --- | --- |
| Two restored members miss an unmarked write after a later fence and a restart, or without space | `keeps_unmarked_write_of_last_second_*` |
| The same if an unchanged page is damaged on the third member ([fix](bugs/adoption-skips-damaged-write.md)) | `keeps_unmarked_patch_of_damaged_base_*`, `keeps_unmarked_write_whose_slot_has_damaged_unchanged_page_*` |
| 256 restarts hide a node's restore ([fix](bugs/rollback-hidden-by-restarts.md)) | `waits_after_restore_and_more_restarts_than_it_lists` |
| A join keeps an outdated page that no member can compare ([fix](bugs/stale-page-passes-checksum.md#a-join-without-another-copy)) | `delays_*_legacy_copy_that_no_member_can_verify` |
| A reader that reaches the leader sees a dead holder's first write appear ([fix](bugs/reader-misses-holder.md)) | `hides_dead_holders_first_write_from_reader_that_lacks_its_attachment` |
| A rebuild forgets a reader of 0.2.0 ([fix](bugs/rebuild-forgets-upgraded-guest.md)) | `rebuild_forgets_upgraded_guest.py --unlock`, run once with 0.2.0, which CI lacks |
| The hook migrates a source without a connection ([fix](bugs/hook-migrates-disconnected-source.md)) | `hook_admits_disconnected_stale_guest.py` |
| `nbd-client` reconnects after its replacement ([fix](bugs/kernel-client-reconnects-after-replacement.md)) | `stale_writer_equals_rightful_one.py --reconnect --kernel` |
| A write waits partly visible after a gateway's pause or node restarts ([fix](lasting-reservations.md)) | `completes_admitted_write_after_silence_*`, `completes_admitted_write_after_*nodes_have_restarted_*` |
| An import takes `ar`, `.lzma` or a piped fixed VHD for a raw image ([fix](bugs/import-accepts-archives.md)) | `refuses_real_archives_but_imports_real_filesystem`, `import_accepts_more_archives.py` |
| An export replaces a file that has just appeared ([fix](bugs/export-fails-without-hard-links.md)) | `export_replaces_file_without_hard_links.py` |

## Open, with a reviewed argument

| Scenario | Argument | Review | Test |
| --- | --- | --- | --- |
| Two restored members miss a write whose third member is silent or lacks it | [Equal bytes after a power loss](confirming-a-start.md#what-no-protocol-can-detect) | [Below](#restored-machines) | XF `keeps_write_of_last_second_after_two_restores_while_third_member_is_silent` |
| The same if a written page is damaged on the third | [No copy exists](confirming-a-start.md#a-damaged-third-copy) | [Stands with one sync](review-of-0.3.md#a-damaged-third-copy) | `reads_previous_version_after_two_reboots_if_only_copy_*` runs the equal execution |
| Two removed members and a gateway serve old data behind a partition | [Equal inputs](bugs/removed-nodes-not-informed.md#what-remains) | [Stands](bugs/removed-nodes-not-informed.md#review) | XF `removed_nodes_serve_old_data.py --isolated --without-gateway` |
| A cut-off gateway's writes succeed after a takeover | [Equals an outage of the controllers](review-of-late-writes.md#the-old-gateways-writes-after-a-takeover) | [Stands](review-of-late-writes.md#second-review) | `keeps_write_of_cut_off_holder_*` |
| A dead write appears after a read without a leader | [A fix costs every write a round trip](review-of-late-writes.md#a-reader-without-a-leader); `experiments/two-phase-writes.patch` | [The history is linearizable](review-of-late-writes.md#second-review) | `leaderless_reader_sees_dead_write.py` |
| QEMU's resent write applies twice on a multi-attach volume | [Equals a new write](review-of-late-writes.md#a-resent-write-on-a-multi-attach-volume) | [Stands](review-of-late-writes.md#second-review) | `applies_resent_write_for_all_guests_*` |
| An unanswered write before `NBD_CMD_DISC` is dropped | [Equals a delayed close](idle-guests-by-bare-name.md#cases-that-stay) | [Stands](review-of-late-writes.md#an-unanswered-write-before-nbd_cmd_disc) | `disconnect_drops_overlapping_write.py` |

The last four tests assert what the guarantees state, and so pass.

## Restored machines

**A silent third member.** The review tried to let the gateway or the witnesses tell the two executions apart. The gateway is silent in both, and whatever a witness has synced after the votes is the second sync.
A wait for the third member is safe, but is the design without witnesses below. Not refuted, given one sync before the acknowledgement.

**A read without witnesses,** XF `keeps_result_of_read_without_witnesses_after_restore_of_voter`. [Its argument](certificates.md#reads-without-witnesses) had a model check, but no review.

| Attempt | Why it fails |
| --- | --- |
| The read returns the old content | The silent member can have acknowledged the new one |
| Witnesses do not confirm a node that they had lost contact with before its boot | A power loss is also silence and then a boot |
| The voter records that it has served such a read | The restore erases that |

Not refuted while witnesses confirm starts.

**A member that is restored together with a witness,** XF `keeps_write_after_restore_of_member_and_witness`. No argument had been written. `all-witnesses` requires all three for a confirmation, and that test then shows no loss.
But three others fail, among them `votes_after_power_loss_with_dead_member_and_no_operator`, and a restore with two witnesses would still pass. It was not kept.

**New.** Let a start be confirmed without the other voter, by any set of machines. Restoring the node and those of them that have stored its position gives the bytes of a power loss before the vote.
So only a start that awaits every partner is safe against all restores, which also covers the joining node and both cases above. After a power loss with one dead node, all its partners then wait for `node confirm`.
That replaces this case by the next one, which takes one restore instead of two.

**A wrong `node confirm`,** XF `keeps_write_after_operator_has_confirmed_restored_member`. **New.** The command already yields to any evidence (`keeps_detected_rollback_despite_operator_confirmation`).
It exists for the start of which no reachable process has any, and there a reboot and a restore have the same bytes. Refusing it leaves `group rebuild`, which an operator can choose already.

**An unwritable `witness` file** is no further case, by reading. The file only exposes a restored data directory, which the runtime position, the partners and the witnesses check as they do a whole machine.

**A controller that restarts 32 times** [gives no wrong answer](bugs/rollback-hidden-by-restarts.md), by reading.

## A guest that runs through an unlock

XF `stale_writer_equals_rightful_one.py --unlock`. [Two reviews](idle-guests-by-bare-name.md#review) upheld that its reconnection has the bytes of a new guest. Two facts lie outside those bytes.
A Unix socket names the peer's process, which [0.2.0 used, and which caused about 50 known issues](claims-in-the-gateway.md#problem). A process that predates the unlock can also be the rightful guest, which the unlock must admit.
That excludes any other identity of a process too. Not refuted.

Two cases after an upgrade are the same one, because the earlier release recorded nothing and the unlock is the only evidence.

| Case | Attempt | Result |
| --- | --- | --- |
| A reader of 0.1.0 overwrites its replacement, XF `rebuild_forgets_upgraded_guest.py --unlock` | `permit-only-first-writer`: after `unlock --all`, the first writer's gateway is the only permitted one until the next unlock | The script passes. Every upgraded volume then needs a second unlock before it is moved, deleted or reverted, and that one states what the first did. It also needs a new stored field, which a converted cluster cannot have before `upgrade finalize`. Not kept |
| A client of a volume that was deleted before the upgrade reads its successor, XF `upgraded_guest_reads_replaced_volume.py --early --read` | `refuse-reads-before-unlock`: only permitted gateways open a bare name | The script passes, and a rightful guest's open is refused in `rebuild_forgets_upgraded_guest.py`. The guide's unlock precedes the gateways' start, so it gains nothing there. Not kept, as [an earlier review](review-of-late-writes.md#a-client-of-a-volume-that-was-deleted-before-the-upgrade) expected |

## Clients other than QEMU

| Case | Result |
| --- | --- |
| It reconnects by itself | The argument that fio and nbdfuse close alike was **refuted** for `nbd-client`, whose handshake differs from theirs. It stands for a program that has their handshake: XF `stale_writer_equals_rightful_one.py --reconnect` |
| It dies behind a stalled proxy | [Reviewed twice](review-of-late-writes.md#a-dead-clients-write-behind-a-stalled-proxy). `close-every-older-connection` is `tcp-overwrite-close.patch` for the present code. XF `late_and_dropped_writes.py --no-resend --silent-host` passes with it, and a live client loses its connection without any fault in `live_tcp_write_gets_eio.py`. Not kept |

## Two writers of one name

XF `stale_writer_equals_rightful_one.py --shared` and `--transfer`.

**On one gateway.** No argument had been written. QEMU has one connection, so `one-reconnecting-writer` refuses a second one's write while a first that has written is open, and `--shared` then passes.
But a guest that reconnects beside its own half-open connection, or succeeds a dead one behind a proxy, has the same two connections. Four of 145 guest scenarios fail, among them
`drops_original_of_resent_write_that_arrives_after_next_write`. A fault of the network would then pause a rightful guest, so it was not kept. NBD has no message that the older client must answer.

**Through a pending transfer.** [The argument](idle-guests-by-bare-name.md#cases-that-stay) that both guests connect alike had no review. Awaiting the source's disconnection fails with post-copy, and a new ID for each transfer
is in the definition from which both start. Not refuted at the gateway. Under libvirt, [the hook's token](transfers-without-a-source.md#does-a-guest-follow-the-transfer) tells them apart.

## Second review

Another independent model-run review tried to refute this page's own arguments, by reading. It built nothing.

| Argument | Attempts | Verdict |
| --- | --- | --- |
| A member that is restored together with a witness | More witnesses | **Refuted** for one restored witness, from five hosts on. Let a node have four, of which three store a position and three confirm a start. Any two such sets share two, so one restore hides nothing, and one witness may still be down. It stands for any number of restores. The joining node's case was not examined |
| A wrong `node confirm` | The command adds a loss; the returning member exposes the restore | Not refuted. The first equals `group rebuild`, and the second follows the wrong read |
| An unwritable `witness` file | A restored directory with and without a reboot | Not refuted. With a reboot it equals a restored machine, and without one the runtime position shows it |
| A controller that restarts 32 times | It forms a majority with a follower that lacks its entries | Not refuted. That majority has restarted, so the nodes must confirm it. Only the written rule was checked, not its code |
| Two writers on one gateway | Close the older connection; probe it with keepalives; await its next request | Not refuted. A closed guest reconnects as a rightful one does, a proxy answers the probes, and the overwrite precedes that request |

## A fix is left to try

| Scenario | Fix | Test |
| --- | --- | --- |
| Two restored members miss a clone's first write to a block, of which the third has a damaged unchanged page | Fetch that page from the parent's group during the adoption | XF `keeps_unmarked_write_to_clone_with_damaged_unchanged_page_*` |
| An admitted write waits partly visible after its quota was lowered | [Set its slots aside](lasting-reservations.md#what-remains) | XF `completes_admitted_write_after_quotas_were_lowered` |
| A large discard waits half applied if a snapshot intervenes and rows run out | [Reserve the rows](bugs/discard-half-applied-with-node-down.md#a-snapshot-during-a-large-discard) | XF `completes_large_discard_if_member_stops_after_its_concurrent_snapshot` |
| A member is restored together with one witness | [Four witnesses](#second-review). It costs each write with two votes a third witness's sync, and needs five hosts | XF `keeps_write_after_restore_of_member_and_witness` |
