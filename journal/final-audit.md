# The final audit

A model that had written none of the product listed the promises in the design, the README and `docs/`,
read the protocol changes since 40f9d8c, and recorded client histories under faults. The runs are in
[docs/guarantees.md](../docs/guarantees.md#results). It wrote the one fix below itself.

## Finding: a write outlived its closed connection

Local seed 912 on ac9181d failed. The first read after a forced revert returned four pages of a write that
was sent 5.6 s earlier and was not in the snapshot. A node was paused, and a gateway had received SIGTERM.

| Guess | Evidence |
| --- | --- |
| The new connection used a stale catalog | Only one block differed, and the controllers had a leader |
| The snapshot changed (R5) | No later read of a snapshot differed |
| **The write was applied after the revert** | The gateway logged that it closed connections with unanswered requests 1.4 s before the read, and was restarted 1.2 s later |

A stopping gateway dropped its sessions after 4 s, and then spent up to 4 s detaching. Each write runs in
its own task, and one that has sent no accept attaches again when it is fenced. So a client saw its
connection end, and its write could still follow a revert, or a read through another gateway.

`qemu-io` reproduced it at the first attempt: pause two nodes, write, terminate the gateway, wait for the
connection to close, pause the gateway, revert, read zeros, resume the gateway, read the write. The failed
run's volume was already deleted, so that this was its cause is an inference from the logs.

| Option (reasoning) | Verdict |
| --- | --- |
| Make the harness wait for the process to exit | A guest cannot, so this would hide the fault |
| Cancel the writes | One that is abandoned between its phases needs resolving, and a cancelled attachment call can still succeed |
| Forbid attaching during shutdown | Fails a first write that could finish, and a write could still commit after the close |
| **Keep the connections open until the worker thread stops** | Chosen (ae5135c). Such a guest reconnects up to 4 s later |

`applies_no_write_after_closing_its_connection_on_sigterm` fails without the change. No simulated schedule
could find this: the simulator does not run the gateway's shutdown. Five earlier local runs of 92 minutes
in total had passed, and so did six of the seven here, so a clean hour is weak evidence against a fault
of this frequency.

## The simulator's failures

Seeds 0 to 1,055,999 ran on each commit.

| Commit | Passed | Failed | Ended at the rollback limit |
| --- | --- | --- | --- |
| ac9181d | 1,049,653 | 3 | 6,344 |
| b178563 | 1,049,661 | The same 3 | 6,336 |
| 146d8d1 | 1,049,664 | 0 | 6,336 |

The last step changed checks and no simulated product code. The audit was the second reader of each correction.

| Correction | Why it is as strict |
| --- | --- |
| Restart an undecided history search (2 seeds) | It only permutes the choices, and an undecided history still fails |
| R8 accepts a later vote without payload (1 seed) | It needs a reply in a later epoch, so it cannot excuse the activation itself |
| Wait for the scrub interval to reach the node | Every payload is verified as before |
| Decide a pending rollback again after restoring an older disk | The highest lost position is kept for the next recovery |

## Reading without R5 (b197e5a)

All of this is reasoning from the code.

**Promise 2 holds.** The fallback only makes every ballot count as stable. The reader still returns the highest
record of a majority once it is committed, and floors still count as accepts. A dead write is below the
fence, so it can only be resolved, which cannot undo an attached reader's resolution. A head read confirms
its version each time, so no cache carries the result into an attachment.

**R5 holds as worded,** because attached readers, snapshots and the base reads of patches never fall back.
But since deb403c a guest that restarts elsewhere is unattached until its first write. It can therefore see
a block change once where it used to get `EIO`, and "no controller answers" means only 3 s of silence.

**Promise 3 is not unconditional.** Four cases with a failed gateway, an absent member and a full one remain.
Block status has no fallback either, so an export can fail where plain reads work.

The documents now also say that an open fences nothing without a prompt leader, that a reader can fence a
running writer, and that a running gateway's unanswered write can follow a forced revert.

One fault remains unfixed: a write that gets no missed-block permit for 60 s can report `ENOSPC` although
the cluster has free space. It has changed nothing, so promise 4 holds. The permits [were removed later](write-back-space.md).

## Promises and their evidence

The audit checked that the tests named here and in `docs/guarantees.md` exist. It ran only `gateway::`.

| Promise | Recorded histories | Other evidence |
| --- | --- | --- |
| 1: durable on two nodes | No acknowledged write lost in kills or power losses | A missing sync shows only on the simulated disk |
| 2: no older version; atomic blocks; hand-over | Linearizable, apart from the finding | Simulator |
| R5 | Reads of a sole writer after its first acknowledged write | Fencing at open has only directed tests |
| 3: readable with a majority, also without controllers | No read error; full reads during local steps | Simulator; the limits above |
| 4: `ENOSPC` and `EPERM` change nothing | No refused write was read | Simulator |
| 5: only safe drops; no copy lost to concurrent drops | Clean `fsck` and a full read | The simulator checks each drop |
| Snapshots are consistent and constant; clones; reverts | Compared after each command; the finding | Simulator |
| Wiped, rolled-back and replaced processes rejoin unaided | Every run healed | `controllers::`, `relocation::` |
| Start in any order after a power loss; no rule depends on a clock | Power losses of all machines; clock steps | |
| Discard and deletion work when full; no space leaks | The fill cycle; no bytes left after local runs | `space::` |
| Damaged data is never returned | No bit flips injected | Simulator, `never_returns_damaged_payload_and_repairs_it` |
| Repair fills no receiver; reclamation stalls no write | Not checked | The scale and large-node benchmarks |
| A resent write is not overtaken; restarts cause no guest error | The clients never resend | `reconnection::`, `rolling_restart::`, `qemu_guest::` |
| Any byte offset; block status; import and export | Not issued | `gateway::`, `image::` |
| Roles, revocation, private files; controller rebuild; old formats open | Not exercised | `access::`, `controllers::`, `stored_cluster::` |

## Fault runs before ae5135c

| Run | Commit | Faults | Acknowledged writes | Reads | `ENOSPC` | Snapshots | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Seven virtual machines, 125 s | b178563 | 10 power losses of one storage machine and 10 of all six | 133,031 | 320,252 | 226 | 58 | 0 |
| Seven virtual machines, 125 s | ac9181d | 10 power losses of one storage machine and 10 of all six | 124,680 | 307,631 | 533 | 74 | 0 |
| One machine, 4 x 10 min | ac9181d | 253 steps | 282,464 | 1,723,578 | 6,947 | 758 | **1** |
| One machine, 3 x 7 min | b197e5a | 155 steps | 216,047 | 1,084,637 | 3,980 | 414 | 0 |

The violation is the write after a revert, whose likely cause ae5135c fixes. Four local runs on b178563 were
stopped for that fix after 3 minutes, unchecked.
