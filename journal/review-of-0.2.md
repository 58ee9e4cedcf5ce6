# Review of 0.2

A reviewer who wrote none of the code followed one write, one read and one drop at a245545, and compared the changed tests
with b706ca5. The review was by reading: nothing was built or run. It found nothing that loses data, returns a wrong answer or
crashes a process.

## What was traced

| Part | Question | Answer |
| --- | --- | --- |
| Blocks ahead of records (R1, R17) | Can a record be durable before its payload? | No. `take_written_slot` takes only a durable slot. Any other block is written before its frame, or copied into it |
| | Can an abandoned write hit a reused slot? | No. The slot stays allocated until that write ends, and a mutation that finds no slot gets `Busy` |
| Recovery (R17) | Can a damaged frame count as torn, or a discarded one return? | Torn needs a valid sector with another stamp, and a wholly invalid page is damage. The open count excludes discarded frames |
| Borrowed log (R14) | Can a frame and a block share a slot? | No. An extent is formatted before the superblock lists it, and freed after the superblock omits it. Frames that move wait for that |
| Drop (R11, R12) | When is a slot reused? | After its release is durable, its pins are gone and no unproven `CopyBlock` names it |
| Pending limits (R15) | Can a limit exceed the retained slots? | A higher limit is stored before it is sent, only a reply lowers the slots, and the check and the accept are one step |
| | Can a write-back mark a single copy as replicated? | No. A holder receives `Omitted`, so a whole block comes from a second member |
| TLS records | Can a nonce repeat? | No. The key is not `Clone`, moves with its link, and is replaced before the cipher suite's limit. A partial write keeps its ciphertext |
| | Truncation and lengths | The end of the stream is always an error, and a partial frame is never delivered. The length is checked before the body is buffered |
| Fencing (R3) | Does a confirmed fence survive a crash or a change? | `PushState` replies after its sync. The count covers both outcomes of a change, under a map that is later than the confirmations |
| Read (R4) | Can a vote report unsynced state? | No. The epochs, the records and their log sequence are taken in one step, and the reply waits for that sequence |

Not read: the controller's fencing commands, the client's retry loop and read cache, the tally of a read, the planning of compaction,
the migration of format 1, the hand-over of a link between threads, and the selection of drops.

## Findings

| Finding | State |
| --- | --- |
| ARCHITECTURE.md omitted the block writer, the record layer, the network thread and the relay, misstated when a slot is reused, and said that `Replica` has no state | Fixed |
| The healing check no longer bounds `retained_slots`, and `check_slots` tests only their minimum. Slots that stay retained for a former partner would pass every schedule. Only unit tests of `Grantor` cover that. It should require at most the sum of the current partners' limits | Fixed. A partner counts with its limit, or with the higher count that it last reported |
| No test loses 50 commit marks at once any more, which would exceed the pending limits | Fixed, on nodes whose limits exceed 50 |
| `has_late_partner` runs once per batch of marks, and takes any later reply of a partner as progress. If one write is still outstanding there, its witnesses can wait 500 ms. That lengthens the documented time in which only the gateway is a witness | [Fixed](rollback-witnesses.md) |
| Relayed packets are signed, but neither encrypted nor numbered, so the relaying gateway can read, repeat or reorder them. It may read every block anyway, and handlers are idempotent. `docs/security.md` did not say so | Documented |
| A relayed link stays open when a full mailbox discards its frame, so the call ends only by its timeout | Fixed. Both ends close |
| `decrypt_record` accepts 239 bytes more content than RFC 8446, section 5.4, permits. The peer is authenticated and the buffer suffices | Fixed, with a test at the limit |
| Each owner holds `Replica`, and so reaches the store, the journal and the identity. It reaches another subsystem only if `wiring.rs` passes it | Open at 4996379, where `Acceptor` has also gained `Purger` |

## Changed tests

| Test or check | Verdict |
| --- | --- |
| Rollback excuse (2bca75e) | Stricter. Only the first start after a replaced disk may have a short log, and a flipped bit is no longer an excuse |
| Healing, tombstones of clones | As strict. It exempts only tombstones over blocks that the checker's own history shows empty in all ancestors, as it did for other volumes. Members may differ on those during a purge |
| Healing, leaked slots | Was weaker, now fixed: see the findings |
| `check_rows` | Stricter in what the node keeps, which is now only granted rows. **Weaker** in that claimed rows are not counted until their key is stored. [**Fixed**](layer-overwrites.md#two-checks-that-had-become-weaker) |
| `check_slots`, `votes.rs` | New, and as strict. A reply now says whether it is a vote |
| `end_attachment` | As strict for the data. **Slightly weaker:** it accepts a committed `FenceFailed` also where every group has a majority. **Fixed:** it requires success, and the tests without a majority require that error |
| Unlocks in schedules and `qblock-faults` | As strict. They let writers return as before. The lock itself has a scenario and the mutant `fencing.revert-without-lock` |
| `retention.rs`, now `pending_limits.rs` | As strict, judged by the cases' names and mutants. Eleven cases of a deleted mechanism became ten, with power loss, lowered quota and ended connections, and `check_slots` runs in every schedule without a damaged disk |
| `…lost_their_credits_in_restart`, 130 blocks | As strict. With the 16 blocks of the setup, repair could still leave fewer than the 14 slots that the reader needs, of 150 |
| `findings.rs`, two tests of a full member | Stricter in comparing values and requiring that the keys were missed. **Weaker** in load: 12 writes within the granted rows, instead of 20 with ignored results. **Fixed:** 20 writes again, of which at least 12 must be stored |
| `bounds_rows_while_200_clones…` | Not in the release. **Weaker** than its first form: the bound holds for two capacities of discards per second, no longer for any rate. **Fixed:** it is unpaced again |
| `recovers_lost_commit_marks…` | **Weaker:** the same exact counts, but 5 pending blocks at a time instead of 50. **Fixed:** all 50 are pending at once on each node |
| `discard_space` | Stricter. The fault lasts 3.5 s instead of 0.3 s, which is beyond the minimum wait |
| `full_table` | As strict. The refusal that it expected was a fault. 960 writes must now succeed, and `row_grants` and the store test the refusal |
| `row_grants` | As strict, except that the count of purges is now awaited, which is **weaker** in time only. **Fixed:** it is asserted without a wait again |
| Store: full filesystem | As strict in its counts. **Weaker** in that the test calls `probe_filesystem` instead of waiting for the store to notice the space. **Fixed** in the simulator, because the node now does the probing: an idle node must notice both changes within 3 s |
| Store: torn payload, removed | Stricter. It asserted the loss that R17 forbids. Its successors damage the last payload and each sector of the last frame, and cut power at each step. The random damage test lost its excuse |
| Repair limit | As strict. The limits of 30 and 32 slots are unchanged, and a backlog of 10 instead of 30 still exceeds both |
| R10 rollback | Stricter. Two other witnesses are removed, so only the purge's can detect it |
| Full member, real processes (2951cc8) | As strict. The new wait also ends on a null `capacity_bytes`, but the next one still requires a full node with a backlog |
| `replication.rs` | Stricter for round trips (70 instead of 35) and the error's kind. **Weaker** for the silent member: the bound is the default window instead of a configured 4 blocks, and 16 missed blocks are required of 60 instead of 20. **Fixed:** a second test has the former bounds. It needs one more write after `SILENT_MEMBER_TIMEOUT`, because an idle gateway keeps the queued copies until its calls time out |
| `stalls.rs` | As strict for the remaining cases. **Weaker:** the test of split stripe writes went with write pacing (bda0404), and no test of the present `split_stripes` was found. **Fixed** by `flow/splitting.rs` |
| `space.rs` | As strict. It requires the refusal within a time range, instead of without a wait |
| Wire fuzzer, `Duplicate` | As strict. It is a deliberate exit like `WrongDirectory`, and a panic still fails the run |
| Flatten under load (5f48144) | As strict. The command runs longer between observations, and the test still asserts that it is unfinished at each fault |
| At least one fault step (5f48144) | Stricter |
| Mutants: 16 of 158 removed, 76 added | As strict. Twelve concerned slot retention, credits and staged payload, and eleven new ones cover R15. `R1.unverified-recovery` gave way to those of R17. The three special cases before `ENOSPC` became one rule, with `discard.no-minimum-wait` and `stall.refuses-despite-work-in-flight` |

## The epoch of a fenced write (3f52472)

A second reader, who did not write it, compared the history check before and after. **It is as strict for every correct bound.** A write
violates R5 if it takes effect after a request whose lower bound exceeds the write's upper bound, so only a higher upper bound or a lower lower bound can hide a fault.

| Case | Effect |
| --- | --- |
| Fenced, and the gateway holds a later epoch | Stricter: the upper bound falls from that epoch to the write's own. The gateway's later reads still start above it |
| Fenced, and another client holds the volume | The upper bound rises from the gateway's last accept to the write's own epoch. The former bound was wrong: it forbade a write to follow the reads of its own attachment |
| Any other error | Unchanged |
| An accept is sent after the write has failed | Stricter: `limit_write_levels` only takes minima. It lowers a lower bound only to keep the range nonempty, as the recording did before |

The check now takes an epoch from the product's error. The first accept on the wire caps it, so a wrong one hides nothing, except for a discard,
which has no value to find there. Its bound came from the product's cached state before, too.

## The request path after its redesign (4996379)

A third reader, who wrote none of the code, read the changes from 47b0809 to 4996379. Nothing was built or run, so a mutant's verdict
concerns its edit, not whether a test still detects it. **The reading found nothing that loses data, returns a wrong answer or crashes a process.**

| Part | Question | Answer |
| --- | --- | --- |
| Collector (R6) | Can a stale reply count, or a member count twice? | No. One `Votes` has one header. A new request to a member cancels its call and removes its result, so a staging reply never counts as an accept |
| | Can a wake-up be lost? | No. Every failure and refusal notifies, as does the last call. `subscribe` asserts that no result is waiting |
| Write in its caller's task | Can it stall while it holds its blocks? | No. An NBD session polls its requests also while its socket is blocked, and finishes them after an error. A dropped write moves to a task |
| | Is releasing the blocks before the acknowledgement safe? | Yes. The version is committed, and its third copies are marked before the task yields |
| Key locks | Can requests deadlock, or a mark overtake its accept? | No. A request joins the queues of all its keys in one step, and a mark for a locked key queues too |
| Vote queue (R1) | Can a vote precede its sync, or the epochs that it checked? | No. Its sequence includes the journal's, the durable position is asserted, and nothing is sent after a failure of the store |
| Read (R4) | Does waking only for two votes hide one from the hedge? | No. The timer takes a stored vote first |
| Overlay in hash maps | Does recovery depend on the order in which entries are logged again? | No. It sorts pending versions and journal records by key, and `ReplaceJournal` removes only earlier records |
| Compaction's work lists | Can something come to depend on the truncated log after the lists are made? | No. Pending patches are logged again first, and each batch is planned from the present overlay |
| Drop (R12) | Required copies have no generation of their own. Can a changed one be dropped? | No. They use the store's latest generation, which any renewal changes. Every caller selects and drops in one step, and a drop issues no generation |
| Abandoned join (R11) | Can an activated member's copies be surplus? | No. They are surplus only without a stored decision for that epoch, and the node stores one before it proposes |
| Signed updates (R11) | Can a gateway cause a drop? | Only with entries that a controller or node has signed. Deletions, settings and revocations are removed from them, and a repeated update loses the merge |
| Batched changes (R8) | Can a group activate without both sources? | No. A group that either one refuses leaves the batch. "Settled" is the count behind the unsettled listing, which includes promises, and floors are read before digests |
| New assertions | Can ordinary input reach those on reservations, row grants, admission or the scheduler's costs? | No such input was found. Each follows from a check in the same step, or from a limit that includes the claims |

Not read: the new test files (`rollback.rs`, `large_table.rs`) and the new files of mutants. The controller's replacement budget, the window arithmetic and the polling were read only for panics.

### Findings

| Finding | State |
| --- | --- |
| ARCHITECTURE.md lacked the collector, the key locks, the vote queue, signed updates, polling, and the owners of reclamation and resolution | Fixed |
| `Store::wait_for_suspended_keys` has only a test as its caller since the key locks. Each write of blocks still maintains `suspended_keys` | Open |
| The comment at the top of `retry_loop.rs` still calls it the one collector of votes | Open |
| A write releases the drain lock before it waits for a lagging member. A snapshot can then fence its third copy, which becomes repair work | Open. The write is committed |
| No module besides `wiring.rs` and `node.rs` reaches all of a node's state. `Acceptor` reaches the most: `Replica` and six of the nine subsystems | Open, as above |

### Changed tests

No test or mutant was removed without a successor, and no test's seed was changed. Those that only follow a renamed function or type are not listed.

| Test, check or mutant | Verdict |
| --- | --- |
| Rollback check | Stricter. It excused every undetected rollback unless the schedule promised reachable witnesses. Now each running witness, controllers included, needs a fault that hit it. A witness that stops between the node's start and its vote counts as stopped |
| Start of a rolled-back node | Stricter. The simulator no longer delays it. The node's own wait gets the exact time to the close of its connections, where the binary uses an upper bound |
| `skips_witness_wait` in 70% of the schedules | As strict. It never applies to a rolled-back disk, and the other nodes vote sooner, as before the wait existed |
| `HiddenRollback`; power loss before a rollback; `PushSignedState` among the blocked methods | Stricter. The new draws change what each fixed seed does, but the test of those seeds requires one more counter |
| Availability check | As strict, with one more case: in a third of the checks only the gateway knows the latest entries. The former case has two thirds |
| `check_rows`, `end_attachment`, the 200 clones | Stricter, as listed above. Five tests that lack a majority now require `FenceFailed` |
| `overwrites_and_discards_blocks_of_deleted_snapshots…` | Stricter. One request needs all its rows, where the long discard went by stripe |
| `repeats_no_write_that_is_queued…` | As strict in its check, which covers every accept of the only client. Its precondition is **slightly weaker**: any of the eight volumes must have waited 10 s, instead of the first. One such write suffices for the check |
| `admission.rs` (two tests), `aborts_change_when_one_remaining_member_lists_nothing…` | As strict. They block the first request of a pass, which is now `FindSettledGroups` |
| `guarantees_replacement_rate_in_proportion…` | **Weaker.** Its small node grew from 1 GiB to 500 GB, so the expected 8 MiB/s stayed while the lowest guaranteed rate [fell to 64 KiB/s](repair-pacing.md). No unit test covers that lower bound now. Open |
| `raises_replacement_rate_if_clients_were_as_slow_before`, removed | As strict. The rule moved to the controller, with `rises_again_if_latency_stays_high_at_lowest_budget` |
| Golden journal | As strict for what is written. **Slightly weaker:** `Change::DefaultFloor` is still read, and no longer in the golden bytes. Only unreleased builds wrote it. Open |
| Gateway's polling: a slow cluster takes 3 ms instead of 0.6 | As strict. It follows the limit, which rose from 0.4 to 2.5 ms on purpose |
| NBD memory limit | Stricter: 368 requests instead of 992 |
| `pushed_state.rs`; the tests of `merge_states`, `Floors`, `WriteQueue` and the row grants | As strict. They were renamed, moved or extended |
| Mutants of R1, R3, R8 and flow control with new anchors | As strict. Each makes the same fault in the new code |
| R6's mutant of the repeated write | As strict. It still repeats a failed call once under the latest group epoch |

The large-node benchmark's contents changed too (d131bcc): its free slots no longer form runs of holes, and its volumes have 600 MiB instead of 400. Its figures from before and after are not comparable.
