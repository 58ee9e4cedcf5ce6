# Bug scripts that failed intermittently

One failure among about 370 cases fails CI. The scripts were read for races, and the set was repeated on 32 cores that other builds and
tests shared, at load averages of 20 to 700.

## Observed failures

| Case | Failures | Cause | Change |
| --- | --- | --- | --- |
| `status_ok_after_pause.py` | 7 of 8 at a load of 450 or more | [A product bug](bugs/status-ok-after-pause.md#groups-without-entries) | Fixed; then 0 of 12 on a saturated machine |
| `rebuild_forgets_guest_of_restarted_gateway.py --upgrade --rebuild` | Its bug did not show in 4 of 5 | Not diagnosed; the gateway reported the volume as open | `is_intermittent` |
| `mtu_black_hole_node_stays_up.py` | 1 of 12; others used up to 90% of the limit | Its 75 s included the copying, whose duration is no promise | The 75 s end when the node is `dead`, and the copying has 300 s. 965defd still fails |
| Three scripts with large catalogs, and `tombstone_groups_never_relocate.py` | Killed at 600 s in one CI run, at a load of up to 700 | See below | See below |

Most cases use a quarter of a core, but twelve use 0.7 to 7 cores, and one writes 33 GB. Being among the longest, they all started together, beside the
mutants' build. They now run last, five at a time, and nothing runs beside the cases. The runner's timeout, which only detects a hang, is 1,200 s.
The cost is about 4 minutes for those twelve, and the mutants no longer overlap the cases.

The first guess for `status_ok_after_pause.py` was the order of its last two commands. That race exists and was removed, but was not the cause.

## Races found by reading

None of these failed in the runs above.

- Four harnesses took an empty `/proc/PID/cmdline`, or the signal itself, for a process's exit. It still has its ports and locks then. They now wait on a pidfd.
- Five setups can miss their precondition without a fault of the product. They raise `PreconditionError`, and start again with a new cluster, at most eight times in all.
  Repeating after every harness error was rejected: an exception is often the product's failure.
- `trim_hangs_after_snapshot_deletion.py` is one of them, and no longer passes by taking its snapshot after the trim. It slows the disks for at most 5 of the snapshot's 10 s.
- Two scripts read 2 s after `NBD_CMD_DISC`, and one ran `maintenance check` directly after the start. They now wait for the condition.
- Three client timeouts were no promise: 200 s for the last of 60 serialized trims (122 s were measured), 30 s for a write to btrfs, and 10 s for a FUSE mount.
- `umount` followed a node's kill, although its io_uring can keep files open. libfaketime names objects in `/dev/shm` by process ID, which repeats in PID namespaces.
- Expected failures whose symptom depends on a sleep are marked `is_intermittent`, so CI does not notice when their bug is fixed.

## Duration of CI

A run took 25 to 28 minutes, of which about five had one test or build running alone: a cluster test of 200 s that started last, two long cases at the end of
`cases.toml`, and the mutants' build. That test now starts first, the cases are sorted, and the mutants run beside the first build. No test's limits changed.
Installing the packages beside the build was rejected, since that can replace a library during a link.

## Remaining

Many scripts still sleep in their setup, and some limits are promises that a stalled machine can miss, such as 8 s for a gateway's exit.

After these changes, two runs without the twelve heavy cases had no failure in 358 and 370 cases, and a separate run of the twelve had none.

## A detaching tracer returns `ENOSYS`

`controller_exits_on_disk_fault.py --unreadable` failed once: the controller exited with `ENOSYS` just after it had discarded its database. strace injects an error by replacing the call's number, and
the script ended strace at that moment, presumably within a call. It now detaches during the controller's pause between two attempts. Six further runs passed, which cannot show that so rare a race is gone.
