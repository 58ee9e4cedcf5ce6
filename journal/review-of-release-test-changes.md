# Review of the last test changes before 0.3.0

An independent model-run review read each change below, and decided whether the test or checker is as strict as before. It ran no mutant, and no test on the earlier code.
No seed was changed.

## Replaced with their mechanism

| Test | Verdict |
| --- | --- |
| `frees_expired_slots_of_dead_client_that_is_never_fenced` | It required the timeout that half applied a write. Its successor requires the client's name in `status`, and the release by a forced detach. Nothing now frees that space without an open or a detach, which the guarantees state as a limit |
| Two tests in `write_back`, and `reports_interrupted_write_*` | As strict. Their setup sends the release that the timeout or a restart had caused. No process sends it at those points, so they test a state that is now harder to reach |
| `reports_large_discard_as_indeterminate_*` | As strict. The boundary comes from the observed second part, and the content on both sides of it is still compared exactly |
| `recommends_copy_only_while_*` | The clause on slow syncs went with its rule. Both remaining results are asserted |
| The slow client in `polling.rs` | It follows the limit, from 200 to 500 µs. The synchronous client rose from 80 to 250 µs, which the former limit would fail |
| `gives_errors_to_guest_of_replaced_volume_whose_claim_*` | The assertions are unchanged. A claim that no node has now stays in the file by another rule, which has two tests and a mutant |

## As strict, or stricter

| Test | Verdict |
| --- | --- |
| `killed_leader_loses_audit_line.py` | No longer an expected failure. It waits 30 s instead of 3 s, for an election. No document promises a time. Neither version checks for a duplicate line |
| `completes_discard_of_full_cluster_*`, `trim_hangs_after_snapshot_deletion.py` | Stricter: a refusal now fails. The refusal that remains has its own test, which compares the content |
| Two `completes_admitted_write_after_*` | Stricter: no longer expected failures, and one also cuts the power |
| The QEMU guest's `write_file` | Stricter: a failed write now fails the command, which the pipe had hidden. Every caller's size is a multiple of 128 KiB |
| `import_spans_group_rebuild.py` | The assertions are unchanged. A write in flight at the loss had occurred only by chance, and no test has that case now |
| `reloads_on_terminal_*` | Stricter: a cancelled reload fails |
| Four tests of the store that wait for the slot's write | As strict: the damage must follow that write to have an effect. `copied_blocks` has the states before it |
| `finds_no_damage_after_power_loss_at_any_step_of_block_write` | As strict. It asserts that the power was cut, and requires each acknowledged block |
| The mutant `R9.group-report` (58e1d78d) | It is detected by the stored positions, not by a detected restore. The former test remains, and now runs with both paths of the reports |
| 3f7731b9, 75301282 | They add tests and cases, and move two helpers unchanged |
| 06bcd868 | It adds a snapshot before a cycle that must copy nothing. The cycles after the promotion no longer run without one in that test |
| 137349ef | No test changed. The product now sorts the names that the test compares |
| The changed lines of 1efe0c55, 0e883609, 8c0b1b07, 675538ff and 04d57ee2 | Two expected failures became tests, and 23 scenarios run with both paths of the reports. The rest moves helpers. An expected failure among those scenarios ends at its first path |
| `copied_blocks` (784930b4) | Stricter: the stalled block now overwrites an earlier version, and the log is filled with twice the frames |
| The tests and three mutants that b8898e18 deleted | They went with the reverted merging of writes. The simulator's tests are as before fb6bd009 |
| "Reach the guards of five node mutants again" | The assertions are unchanged. The suspension runs after 16 different histories, and a wait that was endless now fails. `keeps_lower_layer_*` starts its sweep by a snapshot's deletion instead of a further layer |
| `keeps_granted_rows_on_member_that_has_not_learned_of_snapshot_deletion`, read before its commit | Stricter: repair's `ReadEntries` is dropped too, so only the acceptor's request can supply the catalog |

## Weaker in one respect

| Test | Verdict |
| --- | --- |
| `stores_positions_at_once_only_while_host_of_third_member_is_slow` (9aa3c5f4) | As strict for its rule: any wait for the third vote exceeds the 6 ms. But it no longer bounds the whole write's duration, and its disks now have no latency |

## Wider, by a documented rule

| Error in `schedule/errors.rs` | Verdict |
| --- | --- |
| `StaleRequest` (0f47ca60) | Justified: `docs/nbd.md` lists that `EIO`. It needs a write, a multi-attach volume, that gateway's fence and another holder. A timeout alone no longer excuses it |
| `NameReused` on a running gateway (005b0892) | Justified by W3 and W4. It needs that gateway's locked claim on an earlier volume of the name |
| `NameUnconfirmed` (cd20ba29) | Justified: a lost poll ends after 6 s, and the checker looked back 5 s. The other conditions remain, and the test requires the refusal at 6.2 s |

Each has a test with cases that must not pass. Like the checker's other causes, the first two do not expire: after one such fence or lock, the checker excuses that gateway's error for the rest of the schedule, also after an unlock.

The reviewer changed one checker itself, and another model-run review read that change: `qblock-faults` now allows [both errors of a takeover](fault-testing.md#finding-the-harness-knew-one-error-of-a-takeover).

## Five later commits, by reading

A further independent model-run review read these commits. It built and ran nothing.

| Commit | Verdict |
| --- | --- |
| f8cb4eff | Stricter: the assertions are unchanged, and only the acceptor's `ReadEntries`, which has no keys, can still fetch the deletion. The simulation is deterministic |
| 5186f75e | Honestly recorded. Seeds, workloads and limits are unchanged. Only the slot counts of seed 0 became an expected failure, which has its own panic message and a known issue. Nothing bounds that imbalance now, and a change of message timing can make the test pass |
| 31fac901 | Correct for a partly cleared file, with a deterministic test. One race remains, and the removed known issue had covered it: `spawn` locks the file before it clears it, and for a gateway awaits the port in between. A concurrent stop then signals the whole previous ID, which is harmful only if that ID was reused |
| f3d76923 | Correct, and no check is weaker: `interrupt_start` retries after an empty line, and ignores the previous ID. It has no test |
| 4e4c216a, tests | The wait is honestly recorded, and the failed read can no longer be due to an unconfirmed survivor. Weaker in two respects, which were not recorded: neither test reads between the rebuild and the confirmation or acceptance, and neither requires an unconfirmed survivor to serve after a rebuild that replaces the dead partner. No source of flakiness was found |
| 4e4c216a, step 4 | Safe. It excludes restored nodes explicitly. Confirming the survivor gives the restored node no vote (R9), and the rebuilt groups give `EIO` until the loss is accepted. The known issue says to confirm without the condition "not restored", which only the error states |
| 4e4c216a, journal | It agrees with `list_awaited_partners` and `choose_change`, but omits why the test is now deterministic. With both new nodes in any one rack, the active nodes span two racks, so racks restrict nothing and the first lost member in the replica set is replaced. That is A in the first stripe's group, which also explains the wrong guess |
