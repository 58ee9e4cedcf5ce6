# Review of the test changes for 0.3.0

An independent model-run review read each change since 410fc838 to an existing test, checker or mutant of the attachments, the migration and the
import. It ran the scripts that it doubted, and upgraded real clusters. It did not review the tests of certificates, confirmations or losses, and ran no mutant.
Scripts are in `tests/bugs/clients`.

## Weaker tests

| Test | What it no longer checked | Correction |
| --- | --- | --- |
| 47 cases that had only their `--id` form | Anything about the bare name. The known issues of bare names had no expected failure | See the next table |
| `transfer_admits_stale_guest.py --id`, `stale_guest_reconnects_after_takeover.py`, `upgraded_guest_reads_replaced_volume.py` | The stale guest's second request. The first had used up its `reconnect-delay` of 8 s, so QEMU failed the second within 1 ms, without the gateway | `run_stale_command` repeats it until the gateway has refused |
| `failover_to_transfer_destination.py --id` | The resent write, whose 8 s ended while the guest was stopped | 130 s again. The script waits for the reply or a refused handshake |
| `fenced_multi_attach_guest_replays_write.py --id` | The same, whenever the gateway's restart took over 7 s | Likewise |
| `rebuild_forgets_upgraded_guest.py` | Anything: the upgrade's restriction refuses the replacement, and the script then passed whatever it read | It always checks the content, and also runs with `--unlock` |

| Result of the 47 by bare name | Cases | Now |
| --- | --- | --- |
| Passes | 9 | Listed again |
| Refuses a rightful guest, or makes it wait | 22 | Expected failures |
| A stale guest overwrites or reads, or a volume is deleted under its guest | 8 | Two were fixed meanwhile, and six are expected failures |
| Stops at a documented refusal, such as a transfer to a displaced gateway | 8 | Only with `--id`. The simulator's `guests` tests have such refusals |

Seven of those eight passed on 410fc838, which inspected the client's process. Each of the six needs a bare name and one of these:

| Cause | Scripts |
| --- | --- |
| Another client writes through the restarted gateway of an idle guest. The volume is then deleted without `--force` | `other_client_closes_idle_guest.py`, also with `--tcp`; `reconnecting_guest_volume_deleted.py` |
| `volume unlock` runs while the old guest still does | `idle_guest_survives_failover.py --unlock`, `unlock_admits_guest_of_deleted_volume.py --early-restart` |
| QEMU resends a write to a multi-attach volume | `fenced_multi_attach_guest_replays_write.py` |

## Weaker, and left so

| Test | Change |
| --- | --- |
| Six pinned seeds in `sim/tests/schedules.rs` | Deleted, because a seed no longer gives the same schedule. The undiagnosed 340050581 and 340056601 have no test now |
| `schedule/errors.rs` | Allows `ClusterUnreachable` if no group has a reachable majority (W5), and a refused read of a reused name (W4). An unlock that ends a claim now excuses that volume's later `EPERM`, as a forced detach did |
| `upgraded_guest_cancels_transfer.py` | The guest writes before the transfer, which avoids the cancellation. `reset_source_cancels_transfer.py` is its expected failure |
| `withdrawal_unprotects_upgraded_guest.py` | The transfer is refused, so nothing is withdrawn. `transfer_unprotects_idle_tcp_guest.py --withdraw` has that state |
| `overload::keeps_latency_of_light_volume_*` | Checks the 90th percentile. The 99th is an expected failure |
| `pools::check_usage_during_restarts` | Runs without rebalancing, during which the usage is known to be inexact |

The other deleted tests went with the client files, the inspection of processes or the resend filter, or have a successor. No script reads `nbd-clients/`.

## The upgrade

A script built clusters with each earlier executable, followed [the procedure](../docs/operate.md#upgrade), and compared every export with a model. It then
wrote, reverted, ran `fsck`, killed all processes, and compared again with one node down. Each cluster had snapshots, clones, a lock and a connected guest.
All but the full catalogs had a revert, a resize and a reused name, and from 0.2.0 on a pool, limits, a flatten and a rename. No run lost or changed a byte.

| Further state | From |
| --- | --- |
| None | 0.1.0 |
| Killed under load, during a drain and with a new node | 0.1.0, also full; format 3 |
| Full, with the conversion killed repeatedly | 0.2.0; format 3 that came from 0.1.0 through 0.2.0, with data of each |
| Full, with the catalog at its limit of 7,000 to 9,000 volumes | All three |
| A drained and a removed node | 0.2.0, also with its backup restored into empty controllers |
| A dead node and a controller removed, a hold, a lowered quota, a killed import and export | Format 3 |
| A node and a controller lag; or stay down, with `node confirm`, and return later | 0.1.0; 0.2.0, format 3 |
| A node and a controller are later restored from before the upgrade | 0.1.0; format 3 after a controller rebuild |
| Groups were rebuilt | Format 3 that came from 0.2.0 |
| The new executable starts too early, and then the old one again | 0.2.0, format 3 |
| The old executable starts on converted data, and refuses | 0.1.0, format 3 |
| `cluster down` and `cluster up` under a guest, with dirty bitmaps across the upgrade | All three |

One find remains. In 5 of 28 runs, a controller rebuild undid `volume unlock --all`; the controllers were lost within a second of it. An unlock need not
reach the nodes, and the result is a refusal that names the command. Pushing every entry would send a large catalog to all nodes, so this stays.

## Imports and names

All 9 containers from `qemu-img` that were tried, and 18 names with special characters, were imported correctly by the printed commands. These were not:

| Input | Result | Now |
| --- | --- | --- |
| Output of `gpg --symmetric`, `openssl enc`, `e2image`, `xfs_metadump` and `btrfs-image` | Imported as raw, with status 0 | Refused |
| The volume names `.` and `..` | QEMU removes them from the URI, and fails | Refused |
| An `ar` archive, and an `.lzma` file with other than the default properties | Imported as raw | Unchanged |

## Later changes

A second independent model-run review read the changes to existing tests after 2c3d2353, and five earlier changes of a test's setup. It ran the tests that it changed.

| Test | Verdict | Correction |
| --- | --- | --- |
| 200 clones | Weaker: the journal's slots came from the store itself, so any growth of them passed | At most 4 slots |
| A burst past a full member | Weaker: the larger receivers removed the case in which that member refuses part of the burst | Both sizes run. With the small one, every acknowledged block must be readable |
| A half-open connection across an unlock | Weaker: by bare name it no longer had a QEMU | A new test has one, and its second unlock |
| The large group | An expected failure that no longer depends on the seed | |
| The MTU script; pool usage during restarts | Stricter: every sample must name the node; no delay precedes the samples | |
| The activation as a second `VoteOnChanges`, and the restored voter's prepare | As strict, or stricter | |
| The tests that expected a stale bare name to be admitted | They now expect the refusal, and then its remedy. The guest checker is stricter | |
| `idle_guest_survives_failover.py --unlock`, `unlock_admits_guest_of_deleted_volume.py --early-restart`, `unknown_rust_client_volume_deleted.py --restart-nodes` | No longer expected failures, because their cases are conditions whose arguments stand | |
| `NameReused` beside a successor, in the simulator's checker | Wider only for a restarted gateway after a reuse, which W4 requires | |
| The simulator's gateway repeats a read after `Reverted` | It would hide one such error without a revert. The `guests` tests do not repeat it | |
| Doubled attach epochs; the limit of a message in the RPC tests; the isolated leader in `keeps_write_in_flight_during_resolution_without_witnesses_and_restore` | As strict: each follows a changed rule, and keeps its assertions | |
| Four scripts of late writes | No longer expected failures. Each checks what holds under its condition | |
| `late_and_dropped_writes.py --no-resend --silent-host` | Weaker, and left so: it runs only with `--id`, because the bare name is a condition | |

## Changes after a5b70e8f

A third independent model-run review read these, and ran no mutant or script. No test was deleted, and no seed was changed.

| Test | Verdict | Correction |
| --- | --- | --- |
| `refuses_new_blocks_while_full_member_without_replacement_is_down` | This expected failure got other node sizes, without a stated reason | The former sizes, with which it still fails as expected |
| The rolling upgrade | Stricter: the gateway is reloaded in each phase, a start is not repeated, and the next version's method must not be served before the finalization | |
| The catalog's limit; the journal's recovery; the machine's description | As strict, or stricter: bytes replace the count of entries, and the warning is checked | |
| The two multi-attach takeovers | Unchanged, with a shared setup | |
| `refuses_waiting_writes_after_takeover_whose_fence_is_delayed` | Stricter: the fence is delayed for 4.5 s instead of 3 s, because its mutant had survived | |
| Four mutants of R9, W2 and W3 | As strict: each names another test, and the former tests remain | |
| The mutant `flatten.concurrent-snapshot` | Weaker, and left so: it removes two checks, so no test shows that `check_attachment` alone is needed | |
| `growth_leaves_groups_on_first_nodes.py` | Its wait was changed after a failure under load. It now fails unless the groups are within 20% of the mean after the same 60 s, which is stricter. It no longer writes during the moves, which it had done only by chance | |

That review changed three tests itself, so these changes are not independently reviewed:

| Test | Change | Reason |
| --- | --- | --- |
| `ends_displaced_and_overlapping_claims_of_killed_guests_with_one_unlock` | Its successor expects that the first unlock keeps the volume open, and that the second admits the next guest | Its rule [permitted a deletion under an idle reader](idle-guests-by-bare-name.md#review), and was reverted |
| The final recovery of the guest schedules | A second unlock, only if the first lifted a restriction and left an overlapping claim | The same |
| `misses_no_copy_on_member_whose_last_slots_are_credits_of_another_client` | The repeated vote must be sent, and is held until the member has 4 slots for repairs. Sizes and assertions are unchanged | It depended on [a race](missed-copies.md#misses-while-a-cluster-fills), whose other outcome is a stated limit |
