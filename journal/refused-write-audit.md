# Can a known shortage of space half apply a refused write?

Promise 4 says that `ENOSPC` and `EPERM` change nothing. Several known issues concern space, so each was checked against it.

## The rule

A write sends no vote request before all its blocks have space, and `Write::abort` turns every later error into an indeterminate one, which NBD reports as `EIO`. A payload that was only persisted is no vote.
So only a request that consists of several writes can break the promise: a divided discard, and a discard above 32 MiB. Each must remember that an earlier write has committed.

## Finding

A large discard remembered that per stripe. But a stripe that lacks rows is repeated one block at a time, so a forced detach after its first block gave `EPERM` with that block discarded,
if no other stripe had changed. It needs a snapshot during the discard, or over 4 GiB of stored stripes, and a lack of rows. Each write of a large discard is now a part of its own, and one function records all parts.

## Verdicts

The tests are in `refused_writes` in the simulator. Those named `hides_*` send writes and discards of 8 KiB to 64 MiB, and compare the volume with a model after each refusal. They then restart the nodes, detach
the writer by force, and read without each node in turn.

| Known issue | Verdict | Test |
| --- | --- | --- |
| [A large trim gets `ENOSPC` with a node down](bugs/discard-half-applied-with-node-down.md) | Changes nothing | `hides_*_after_snapshot_deletion_*`, `hides_*_for_shared_blocks_*` |
| [A large trim waits for rows after a snapshot](bugs/trim-hangs-after-snapshot-deletion.md) | Could end with `EPERM`, half applied. Fixed; the wait remains | `reports_large_discard_as_indeterminate_*` |
| [A full node lacks copies](bugs/small-write-half-applied.md) | Changes nothing, also after a member has persisted the payload | `hides_*_lacks_copies_*`, `hides_refused_write_whose_payload_*` |
| [A full node is down](bugs/stopped-full-node-admits-new-blocks.md) | Changes nothing | `hides_*_without_replacement_is_down` |
| [Nodes share a filesystem](bugs/node-keeps-shared-free-space.md) | Changes nothing | `hides_*_free_space_of_filesystem` |
| [Missing copies fit nowhere](bugs/no-space-for-missing-copies.md) | Changes nothing | `hides_*_fit_nowhere` |
| [A pool is measured inexactly](bugs/down-node-fills-pool.md) | Changes nothing | `hides_*_pool_is_measured_inexactly` |
| The write waits, partly visible, after a [pause](bugs/silent-gateway-loses-reservations.md) or [restarts](bugs/restarted-nodes-lose-reservations.md) | Never refused: it completes, or gets `EIO` after a close or a forced detach. Readers can still see a part while it waits | `reports_interrupted_write_*`, `partial_writes::completes_admitted_write_*` |
| [Overwrites need space on a full filesystem](bugs/exit-on-full-filesystem.md) | By reasoning only: the node hangs and refuses nothing | |
