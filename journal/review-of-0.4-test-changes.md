# Review of the test changes before 0.4.0

An independent model-run review read every change to an existing test, checker, fixture or mutant from `0d2eb198` to `2b4624af`. It built and ran nothing.
No test was deleted, and no seed or assertion's limit was changed.

## Findings

| Test | Former expectation | Verdict |
| --- | --- | --- |
| `repeated_transfer_admits_stale_guest.py`, `transfer_admits_stale_guest.py` and `withdrawn_transfer_admits_stale_guest.py` | Outdated: a transfer without a source can now be refused (W6) | **Weaker.** With `--from`, the command that showed each bug no longer runs, and it takes another branch of `transfer_volume`. Run it first, and add `--from` only after a refusal |
| `counts_record_on_one_member_as_below_quorum_while_another_is_absent` | Wrong since certificates: it hid an acknowledged write | As exact, but it now requires [the false alarm](bugs/fsck-counts-writes-in-flight.md) that it had excluded. **The known issues omit that** |
| Random schedules and the controller's tables of scenarios | Outdated: a new cluster has version 5 | As strict at version 5. **No random schedule runs version 4,** which every upgraded cluster has until its finalization |

## As strict, or stricter

| Test | Verdict |
| --- | --- |
| `restore_cluster` and `end_attachment_without_majority` in the simulator | They accept `ChangeNotStored`, which was a warning with success. Every other error still fails |
| `pause_nodes_during_change` and `group_rebuild_chooses_small_node.py` | Outdated by the same rule (R22). They require its message. The command waits 10 s instead of 5 s, and the later checks are unchanged |
| `first_write_after_failover_cancels_transfer.py` | Still an expected failure, now at the refused transfer. A pass still needs the destination's write |
| `exit_on_full_filesystem.py --all-nodes` | Stricter: every read of two minutes must succeed, and the bug must show in every run |
| A repeated `transfer b` in the table of transfers | Outdated: it is now a no-op. The state is the same, and a new test compares the whole entry |
| `run_hook` and `acts_on_bare_name_only_at_listener_of_its_gateway` | Outdated by the token and the expiry. Only `migrate` may print, and only the definition with metadata. The open destination keeps the expiry from passing for a withdrawal |
| The hook's list of disks | It has the same writable disks, and also compares the read-only ones |
| `copies_no_lost_block_and_uses_no_base_that_loss_has_changed` | The sender now refuses that base. Other increments reach both former refusals |
| Guest schedules | The 300 fixed seeds keep their steps. About half of the later seeds use the hook, including those of the test for determinism. Only the hook's transfer may be refused for a valid ID, and only in a schedule with faults |
| `try_run`, `run_cases.py` and the upgrade's version numbers | The same checks and verdicts |
| Five archives of 0.3.0 | Wrong: an unreleased build had saved them. Their tests only gained assertions |
| Three mutants | The anchors follow the code. `repair.skips-slow-exhausted-member` also reaches the new callers of `is_exhausted` |
| Mirror conditions, checkpoints, witness lists and the space queue | They follow new parameters, with the same assertions |

## Guarantees

Promises 2 to 4 and a controller rebuild are as strong as in 0.3.0 (`8950e675`), or stronger. The exception for an unwritable `witness` file was already a known issue. These promise less:

| Subject | Change |
| --- | --- |
| A paused or dead gateway's reserved space | It was freed within 65 s, and now has no time limit. The changelog says so |
| Space that a discard is freeing | A write can get `ENOSPC` without waiting for it. Near the write limits, 4 or 7 s replace 20 and 60 s |
| Restored machines | A member that is restored with the joining node of a change is a further exception. The known issues omit it |
| A rebooted node's votes | They also wait while it lacks the space for a partner's record |

The added text and the commit messages contain no private paths or tracking numbers.

## After the review

The three transfer cases run their original command first, and add `--from` only if it is refused. The known issues list the false alarm of `fsck` and the restore with a joining node,
and the changelog has the narrower promises. The random schedules still run no cluster at version 4, which `docs/testing.md` says.
