# Tests that failed intermittently

`.ci/run` failed two tests at 6435230 that had passed in earlier runs. Counts are measured, with the
executables of that commit unless another is named.

## A closed NBD connection that was still open

Two reconnection tests read the wrong data, and the documentation listed that as a defect of the server.

| Hypothesis | Experiment | Result |
| --- | --- | --- |
| A reset between the probe's `SO_ERROR` and `SIOCOUTQ` calls looks like an acknowledgement | Query a socket after its probe byte was reset | Wrong: the byte still counted as unacknowledged, 300 of 300 times |
| The server orders the read before it has noticed the hangup | Run only the two tests, under load | No failure in 600 runs |
| Another test's child process holds a duplicate of the dropped socket until its `exec` | Run them beside three tests that start clients | 38 and 2 failures in 120 runs |

The server was right: the client's kernel had acknowledged the probe, because the socket was open. The
unchanged tests now have an executable of their own. Calling `shutdown` would also have worked, but would
have left a plain `close` untested. A lock around `spawn` would not: the parent resumes before `exec` has
closed the descriptors (reasoning).

## `ENOSPC` directly after a discard

A discard is acknowledged by two members, but a write of new blocks fails if any member reports that
nothing can free space. The suspects were the slots retained for an ended connection, and repair taking the
freed space. Neither was needed to reproduce it. The simulator showed four ways, each now a test in
`discard_space.rs` with a mutant:

| State of the discard on the third member | Fix |
| --- | --- |
| Accepted, without its commit mark. Only an entry's second slot counted as transient, and a tombstone adds none | The store counts the slots under pending tombstones |
| Waiting for log space, which a `Stage` does not need | A `Stage` that does not fit waits in the same queue |
| Lost with the connection; hints arrive about 120 ms later | The client retries for 3 s after that member's first refusal |
| Missed while stopped, and another client writes | A restarted node expects reclamation until its first digest comparison ends |

The failure in CI left no evidence of which it was, and 42 runs of the four process tests did not repeat it.
Retrying every refusal for a few seconds would have covered all four in one line. It was rejected, because
it delays every true `ENOSPC` and still fails when a member's disk stalls for longer.

## Three quotas on a smaller filesystem

In 2 of those 42 runs the XFS test never completed its last write, after the other program's file was
deleted. Three nodes with quotas of 256 MiB shared 220 MiB. Each probes a full filesystem every 500 ms, and
the first to find space grew for the write and its credits: to 1,728 slots, leaving 736 and 608 to the
others. Files do not shrink below the quota, so this was permanent. The test was wrong to overcommit; its
filesystem now holds all three quotas once the file is deleted.

Shortly before 171c471 the same test failed once in 30 runs for another reason: `f_bavail * f_frsize` overflowed on the full
XFS. The value was not recorded; a count that has wrapped below zero is the inference. It now counts as zero.

## A controller replacement reported before it had committed

At 34f3559, 8 runs of the process tests passed on virtual machines. With the disks capped at 6,000 IOPS, 1 of
14 left the controllers without a leader. The test had waited until `controller list` showed the new identity
in place of the lost one, and then killed the leader. The list came from the leader's latest membership entry,
which no follower had yet. The survivors were still in the joint configuration, and needed two of the old three.
`maintenance check` uses the same list. A removed controller now stays listed until its removal commits.

The first regression test passed 16 of 16 times without the fix, because an idle leader sends the entry at
once. With other commands keeping the followers busy, it hung in 4 of 32 runs, and with the fix in 0 of 160.

## Blocks that a full cluster could never repair

Once the permits were removed, `fills_90_percent_of_equal_quotas_before_first_refusal` sometimes ended with up
to 108 blocks at two copies. On tmpfs it fills the cluster in 3 s. Every failed run had accepted more than the
sum of the nodes' write limits.

| Version | Failed runs | Highest fill of the quotas |
| --- | --- | --- |
| ba3e020 | 1 of 59 | 94.1% |
| New blocks wait 2 s instead of 20 ms for a silent member that is out of space | 5 of 61 | 93.9% |
| A full node also subtracts its own recent growth from the receivers' reported free space | 0 of 63 | 93.4% |

The first guess, the slow member, was a real way to lose the third copy, but did not cause these failures:
counters showed it in 2 of 28 runs. In every run, 10 to 20 stripes proceeded because a full node had
forecast enough relocation. That forecast used heartbeats up to a second old, a third of the whole fill.

## A guest that did not reconnect

[nbd-gateway.md](nbd-gateway.md) attributes one failure of the QEMU test to a connection that was opened while
a listener closed. One of the two listeners was removed then. To measure the other, 40 to 60 `qemu-io`
processes each had a read in flight while their gateway was killed and restarted. All 43,460 reconnections
over about 840 kills succeeded, 12,520 of them with four busy loops per core. A killed process cannot
prevent this race, so the gateway is unchanged, and the cause of the one failure remains an inference.

## One running copy after the loss of a rack

At 1c94b33, `replaces_lost_rack_without_losing_another_copy` failed once with `lowest_count=1`, at a load average of about 200 on 32 cores.
No block of an idle volume lacked a copy, and the final `fsck` was clean. Writes had stalled for 2 s just before the kill, so the probable cause
is a write with two copies, one of them in the lost rack, which promise 1 permits. That was [confirmed later](repeated-rust-tests.md#causes).

## Power losses that lost no sector

At 0e1506b, `loses_no_write_when_disks_forget_unsynced_sectors` failed its check that some sector was lost. The machine was busy, so 45 s covered
only four fault steps and 974 writes, and each power loss found every sector synced. The history was correct. The harness now adds steps, for
up to 180 s, until a sector has been lost. The seed, the earlier steps and the assertions are unchanged.

## Three bug scripts on a saturated machine

At ef20b09, with a load average of 150 to 200, `reader_misses_new_holder.py` rejected its own pause of 2.4 s, 22 of the 60 trims of `concurrent_clone_trims_refused.py`
exceeded their client's timeout, and [a snapshot timed out](bugs/trim-hangs-after-snapshot-deletion.md). Contending large trims run one at a time, so slowness is
the probable cause of the second; a hang was not ruled out. The three now run after the other scripts, with unchanged limits.

Later in that run, `moved_to_btrfs_stops_when_full.py` timed out in its setup, and `journal_snapshot_stops_full_nodes.py` and `simultaneous_state_refetch.py` reached
the runner's 600 s. The virtual machine then showed 45 to 51% steal time, so its host is the probable cause of all six. These three are unchanged.

## Four earlier failures, examined again

A model examined these on 0.4.0, at load averages of about 120 on 32 cores.

| Failure | Result |
| --- | --- |
| `lowest_count=1` in a failure benchmark | Reproduced in 1 of 1 runs, by pausing one node of `bench rack-loss` for 7 s before the kill. The checker never asked that node again. It now asks all members before it reports a count below the quorum, and the same run gave 2. The experiment depends on timing, and is not a CI case |
| 22 of 60 trims in `concurrent_clone_trims_refused.py` | No hang was seen. The trims ended one after the other, in 82 s, and in 110 s with all processes on one shared core. The longest gap was 5.9 s. The client's timeout of 200 s therefore fails once a trim takes 3.3 s on average, and the failed run implies 5.3 s |
| The setup of `import_spans_group_rebuild.py` | It has waited for the stored blocks since 0.3.0 |
| The QEMU guest after `cont`, `bounds_repair_traffic_*` and `keeps_ext4_consistent_*` | Their causes remain unknown. See [the earlier attempts](repeated-rust-tests.md#unchanged) |
