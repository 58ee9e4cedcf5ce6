# Review of the final test changes

An independent model-run review read each change to an existing test, checker, mutant, harness and `.ci/run` between 9041da57 and 408f3343. It ran nothing.
Scripts are in `tests/bugs`.

## Weaker tests

| Test | What it no longer checks | Smallest correction |
| --- | --- | --- |
| `failover_skips_new_attachment.py --kill-source`, also with `--hang` | That the replacement's write is acknowledged while the controllers are paused (C9). The [fix](bugs/failover-skips-new-attachment.md) makes it wait, so the former script would time out. The new one resumes the controllers after 5 s | An expected failure for that wait, and a known issue |
| `leaderless_open_cancels_transfer.py` | A transfer 8 s after the partition's end. It now also waits for up to 60 s until each gateway has polled, which avoids the [remaining window](bugs/leaderless-open-cancels-transfer.md) | Remove the wait, or add a case without it |
| `second_transfer_refuses_running_guest.py` | A second transfer directly after the source's exit. It now waits until the gateway has removed that client's file | Likewise |
| `restart_undoes_unlock.py` | A kill 1 s after the write. It now waits for up to 20 s until the flag is cleared | Wait for at most 1 s |
| `forking_proxy_locks_reimaged_volume.py`, `inspection_through_proxy_admits_stale_guest.py`, `forking_proxy_admits_stale_guest.py` without options | Plain `socat`, which the gateway now treats differently. They run it under another name, which keeps their former code path | A `--socat` case for each; the third has one only with `--exec` |
| `omitted_volume_accepts_writes.py` | A write while the volume is omitted, and the second rebuild; two Rust tests have those. A failed write may now have either content, whatever its error | Allow the new content only after `EIO` |
| `scrub_misses_damaged_superblocks.py` | The scrub, since only `fsck` runs now. It is stricter about the repair | Await one of the repairs with `scrub_interval` and without `fsck` |
| `fsck_counts_writes_in_flight.py`, deleted | `fsck` under load on real processes. A simulator test has one write in flight | Restore it as a passing case |
| Random schedules, with `persists_witnesses` | Writes with two votes and no marks, as earlier releases left them. Fixed seeds can now run other executions, and nothing asserts that 2110006672 and 1320060668 reach their states | Derive the option from the seed, and keep it off for those two |
| `disconnect_drops_live_tcp_writes.py`, `paused_voter_stalls_committed_write.py` | Their limits beside other cases: both gained `needs_low_load`. The first also lost its extra wait, which is stricter | None needed |

### Corrections

- The wait without a leader is [an expected failure](bugs/leaderless-writer-waits.md).
- The three former sequences are intermittent expected failures: `--no-wait` for two scripts, and `--early-kill`. Each passed 8 of 8 runs.
- The three proxy scripts also run with `--socat`, and the superblock script with `--scrub`.
- `omitted_volume_accepts_writes.py` allows a failed write's content only after `EIO`.

The `fsck` script was not restored: it passed, but took 29 s even with a shorter loop. The random schedules are unchanged.

## Cases that lost their symptom

For each of the 25, the journal names a change to the product. This review did not read all of those changes.

| Script | Cases |
| --- | --- |
| Unchanged | 13 |
| Same or stricter checks | `unknown_rust_client_volume_deleted.py`, `upgrade_exposes_idle_writer.py`, `new_tcp_guest_inherits_old_size.py` and `proxy_close_admits_stale_guest.py`, each with a new expected failure for what remains; `rebuild_undoes_quota_raise.py` |
| Changed as above | The seven of `failover_skips_*`, `leaderless_open_*`, `second_transfer_*`, `restart_undoes_*`, `omitted_volume_*`, `scrub_misses_*` and `fsck_counts_*` |

`reader_locks_guest_in_other_pid_namespace.py` is unchanged, and by its journal file passes only on Linux 6.9 or later.

## As strict, or stricter

- `.ci/run` runs the same tests, and checks that the separate long test has passed.
- The R11 mutant has the same effect at its new anchor. Its test gives the deletion to all nodes, and a new test covers one node.
- The full-cluster check repeats only its first write, and allows `NotFound` only for another volume's identifier.
- The fault harness, `stop_processes`, the maintenance and disconnect scripts, `tcp_reset_admits_stale_guest.py --remote` and the test of merged floors are stricter.
- The simulator reports every close as its peer's exit, so only the scripts test [that distinction](bugs/one-way-partition-closes-rust-client.md).
- `rebuild_forgets_guest_of_restarted_gateway.py` now pauses its guest, which is stricter. Sorting `cases.toml` changed no case.
