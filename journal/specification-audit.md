# Audit against the specifications

An independent reading of the code at about e44ef34 against the NBD specification, the behavior of
Linux I/O, and the sources of openraft 0.10.2 and rustls 0.23.49. It found no way to lose an
acknowledged write inside the fault model. Unless a test is named, a statement here is reasoning.

## Mismatches

| | Mismatch | Fix | Test |
| --- | --- | --- | --- |
| 1 | The store assumed that overwriting allocated space needs no more. On a full btrfs all three nodes exited within 40 ms with `ENOSPC` from a log write (R14). | Data directories get `FS_NOCOW_FL`, which new files inherit. | `keeps_working_on_full_btrfs`. The new XFS test passed without the fix. |
| 2 | `FAST_ZERO` always succeeded, although zeroing a part of a block is an ordinary patch. | `ENOTSUP` unless the range covers a whole block. | `refuses_fast_zero_unless_range_covers_whole_block` |
| 3 | A close right after `OPT_ABORT` counted as a failed negotiation. | It is a normal end. | `reports_no_error_when_client_closes_before_reply_to_abort` |
| 4 | redb uses the page cache. After a failed sync, a restarted controller verified cached pages that the disk never received. | The file is synced and evicted before it is opened. | None: it needs a block device that fails writes. |

The first run after fix 1 still failed. The test moved existing files to btrfs, and the flag only takes
effect on an empty file. It now creates the nodes there, and copied files are a documented limit.

A second model read the same areas at 9ca45ab, above all the write arena, the four log frames in flight and the
TLS sends on other threads. It found one more mismatch: Linux reports a bad sector as `EIO`, `ENODATA` or `EILSEQ`,
and the store did not tell those from other errors ([the fix](unreadable-sectors.md)).

## Deviations that remain

- `NO_HOLE` must provision the range, and does not. Withdrawing write-zeroes would not help, because
  written zeros also become tombstones, and a snapshot would void any reservation. Provisioning would also
  do harm: a `qemu-storage-daemon` export without `discard=unmap` sent all 30 requests of an `fstrim` with
  `NO_HOLE`, so trimming would fill the cluster. `qemu-img convert` and `nbdcopy` did not set the flag.
- Requests before `CMD_DISC` must all be handled. If the client has also closed its socket, those that
  have not started at the first failed reply are dropped. Run later, they could overwrite what its next
  connection wrote.

## Checked without a finding

| Area | Question | Answer |
| --- | --- | --- |
| `RWF_DSYNC` | A direct overwrite can become a FUA write, which flushes nothing else. Does anything depend on a frame's sync for other writes? | No. Each extent of a frame is durable by itself, frames complete in order, and compaction, growth, journal snapshots and the superblock call `fdatasync`. The simulated disk has the same rule. |
| Sync errors | Can one sync consume another's error? | Each durable write has its own file description, and syncs are serialized and fail permanently. |
| Compaction | A page that is patched again is not written. Can both patches be lost? | The tail moves only after the whole log is durable. |
| Row map | Can a bit be ahead of its row, or behind a drop? | Only while the entry is after the tail, where the log overrides both. |
| Resizing | Order against the superblock | Growth is synced before it, truncation follows it, and recovery finishes either. |
| io_uring | Short transfers, queue overflow, buffer lifetime, a killed process's writes | Resumed; bounded; owned until completion; awaited through a file lock. |
| openraft | `save_committed` is not durable at once. Can a restarted leader serve old state? | It campaigns in a higher term, and the service first makes a linearizable read. Check this again on an upgrade. |
| openraft | Can a purge precede its snapshot? | openraft waits for the snapshot, and one queue orders all writes. |
| rustls | Key updates and buffer limits when it is driven directly; no `close_notify` | The writer refreshes keys, plaintext is drained after each read, and frames carry their length. |

## Second reading of the corrections to the simulator's checks

| Correction | As strict as before? | Action |
| --- | --- | --- |
| Initial values in the search | Yes, but the brute-force comparison still had none | Added; 100,000 histories agree |
| A step after the disk lost power | Yes: the obligation remains and is checked after recovery | |
| Only durable commits are required | No: a newer commit that a crash undid also hid the durable one before it | Both are tracked |
| A purge during a reply | No: one purge excused every missing tombstone until the next restart | Only a purge after the request does |
| Overlapping rollbacks are skipped | The checks are, but a real fault was no longer injected | `node_rejoins_again_after_its_rollback_is_undone` |
| Requests end before the final deletion | Stricter: a request that never ends now fails the run | |
| A rolled-back node waits for the gateways | No: it also waited if a partner had a witness | It waits only if no partner has one; `detects_rollback_from_witness_in_commit_mark_while_gateway_is_paused` |
| Search limit | Yes: it still fails the run | |
| A write's epoch comes from its accept, not its stage; a resolution's accept is not a write | Yes: both follow the retry rule | |
| A damaged node's copy is not counted twice | Stricter | |

With the narrower checks, 19,906 of 20,000 schedules passed, 92 ended at the rollback limit and 2 failed,
neither in a narrowed condition. In one, a restored disk snapshot undid the bit flip that had shortened
the log, and the check still expected a rollback. In the other, a damaged payload outlasted the check's
4 s scrub period, during which the controllers did not hear from its node. That node probably never
received the short scrub interval.

## Can the product close the rollback window?

A votes for a write, loses power, is rolled back, and compares its log with C, which missed the write.
B then votes, and the gateway counts both votes. Only the gateway knows A's lost position.

| Option | Why not |
| --- | --- |
| A waits for both partners | Breaks promise 3 after a power loss with one node down |
| A waits 15 s after each start | Depends on a clock, misses a paused gateway, and delays every restart |
| A asks every gateway | 3,000 calls per start, and it must still skip a paused one |
| The gateway confirms A's vote before it acknowledges | A second round trip, and A can fail after that one too |
| The gateway relays the position before it acknowledges | A second round trip, and A may already have compared |

No option closes it. The window needs a power loss, a rollback and a boot within one write, and
`docs/guarantees.md` states it.
