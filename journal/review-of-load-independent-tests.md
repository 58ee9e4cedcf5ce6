# Review of the load-independent tests

An independent model-run review read each change to an existing test, checker, runner or CI script from ffce27b to da91c36. It ran nothing, and applied no correction.
The reasons for the changes are in the files on [bug scripts](intermittent-bug-scripts.md) and [Rust tests](repeated-rust-tests.md). No comparison of data was removed.

## Weaker

| Test | What it no longer detects | Smallest correction |
| --- | --- | --- |
| `lets_second_gateway_write_*` | The product's `EPERM` directly after a forced detach. An added open avoids it | Keep the former sequence as an expected failure, with a delayed catalog |
| The failure benchmarks, and `replaces_lost_rack_*` | A fault of requests in flight at the kill, which now precedes the load. The wait for three copies is correct | Add a run that kills under load and checks all but the lowest copy count |
| `mtu_black_hole_node_stays_up.py` | A slow replacement: 75 s became up to 375 s, after a failure | Restore 75 s, since it now has `needs_low_load`, or require steady progress |
| `trim_hangs_after_snapshot_deletion.py` | A fault after 5 s of slow disks. Stricter otherwise, since its snapshot cannot be repeated after the trim | Keep the former duration as an expected failure for the refused snapshot |
| `maintenance_check_uses_outdated_probes.py` | A wrong refusal of a healthy cluster for under 90 s | Call `wait_until_healthy`, then check once |
| `disconnect_drops_live_tcp_writes.py`, `late_and_dropped_writes.py` | Writes that apply over 2 s late. In the second, also after a new connection's first read, which must wait for them | Judge the second by its first read |
| `concurrent_clone_trims_refused.py`, `moved_to_btrfs_stops_when_full.py` | Stalls: the timeouts went from 200 to 900 s, and from 30 to 90 s | Restore both, with `needs_low_load` |
| `stop_processes` | A slow exit after SIGTERM: 120 s, where the disk scripts allowed 30 s | Pass each harness's former timeout |
| `run_cases.py` | A case that takes 600 to 1,200 s | Give 1,200 s only to `needs_low_load` cases |
| `omitted_volume_accepts_writes.py` | The loss of a write that precedes the rebuilt catalog. Stricter otherwise | Add a case without that wait, which reads after a second rebuild |
| Seven expected failures that became `is_intermittent` | That the script has stopped showing its bug | Remove the flag, and raise `PreconditionError` for a missed setup |
| `unforced_remove_ignores_uncommitted_copy.py`, `transient_read_error_loses_block.py --crash` | A voter without its commit mark, which the product's fix prevents there. The simulator's `damaged_write` tests have that state, but no `node remove` | Write with the previous release |

Applied afterwards: the timeouts of the clone trims, the btrfs case and `run_cases.py` are restored. The MTU case requires a group's move every 30 s;
its whole script took 66 to 70 s, so 75 s for detection and copying together left no margin.

Also applied: `stop_processes` has each harness's former timeout for SIGTERM, the two disconnect scripts and the maintenance script have their former checks,
`trim_hangs_after_snapshot_deletion.py --slow-trim` is an expected failure, `unforced_remove_ignores_uncommitted_copy.py --upgrade` writes with 0.1.0, and
`replaces_rack_that_is_killed_with_requests_in_flight` kills a rack under load. With the former 200 ms per disk call, that trim can end within the snapshot's 10 s, so the new case has 800 ms.
The seven `is_intermittent` flags stay: a script that depends on timing must not fail CI when its bug does not show.

## As strict, or stricter

- `repeat_setup` repeats no verdict, and fails after eight attempts. It would hide a product fault that only sometimes breaks a precondition, such as the joining node's
  loss of its copies in `group_rebuild_ignores_joining_node.py`; that condition should remain a `HarnessError`.
- The simulator's check of `ClusterUnreachable` excuses only nodes that the catalog lacks.
- Three scripts rename with `--force`, which restores their former sequence. The simulator tests the new refusal.
- `status_ok_after_pause.py` still fails if copies are missing after `ok`. `tcp_reset_admits_stale_guest.py` had waited for the bug itself, and must now pass.
- `slow_gateway_disk_delays_writes.py` keeps its injected delay and limits on a tmpfs. `silent_node_delays_stored_witness.py` tests its former state with `--without-controllers`.
- The flatten and lost-rack tests keep their assertions and timeouts. The gateway's unit test reads a thread's start time with the same function.
- The FUSE mount's timeout, the driver's port, `/dev/shm` and the cleanup changes concern only the harness. The other scripts only gained options.
- `.ci/run` runs the same checks, and the flow mutant edits the same condition. `needs_low_load` changes no assertion. Both changed golden files are newer than 965defd.
