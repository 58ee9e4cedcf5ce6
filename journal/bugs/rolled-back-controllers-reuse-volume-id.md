# Rolled back controllers reuse volume id

Found by an independent model-run test of 965defd.

## Symptom

Restored controllers start before the nodes. A volume disappears, and a new one reads its data.

## Cause

A new leader waited at most 3 s for the nodes to show a later revision, and counted only nodes that its old state listed
as up. After that, even a liveness change reissued a revision, which hid the evidence.

## Fix

A leader commits nothing until its state is confirmed (`service/confirmation.rs`), however long that takes. Either:

- In every group, at most one member has not sent a heartbeat. Two members store the entries on which a write depends.
- A majority of the controllers has run without a restart since it followed a confirmed leader. Only a restart can roll a
  disk back, so an ordinary change of leader needs no node.

A member that can never report would block the commands that repair its group. A node that asks for a new incarnation is
therefore not awaited, though it confirms nothing, and neither is one for which `node remove --force` was requested.
`NodeNotFound`, which makes a node give up its incarnation, also waits for the confirmation.

Rejected: letting every forced removal through. Its two revisions would hide a rollback from nodes that are merely late.

The first version counted the leaving and the joining node of a change together, although they are never one majority. An
independent model-run test found that one missing rack then blocked everything after a power loss during a drain
(`serves_after_restart_without_leaving_and_joining_node`), and that `status` blamed a missing leader (`unconfirmed_leader_reported_as_absent.py`).
Each of a change's two replica sets is now checked separately, and `status` gives the leader's refusal.

## Cost

After a majority of the controllers has restarted, nothing can be attached or changed while any group has two silent members,
until one starts or is removed. `status` and each command name these nodes. Attached volumes are unaffected, and readers can still [fence a dead holder](unconfirmed-leader-reader-sees-dead-write.md).

A revision that at most one member of each group knows can still be reissued. No acknowledged write depends on such an entry.

## Why attachments still wait

A and B are the silent members, and the controllers start from the state S.

1. S is current.
2. After S, the controllers, A, B and a gateway were cut off from the other nodes. The gateway attached a volume, and wrote to the group of A and B. Then all of them stopped, and the
   controllers were restored to S.

The running processes are the same in both. An attachment in the second reuses an attach epoch, so two writes can get one version. These ways out were rejected by reasoning; none was built:

| Option | Why |
| --- | --- |
| Attach without a revision, under an epoch beyond a margin | The entries of A and B have a higher revision and a lower epoch, and can seal, hide or delete the layer that the new attachment writes |
| Attach only volumes without a stripe in that group | The lost entries can concern any volume, and large volumes have stripes in every group |
| A witness file outside the data directory | An image of the whole machine includes it, so the rollback would again go unnoticed |
| A mark of a clean stop | An image of a stopped controller has it too |
| Each commit first reaches W nodes, and a confirmation needs all but W - 1 | Safe. But every command then waits for W syncs and fails with fewer running nodes, and three nodes gain nothing. It is the option to build |

## Test

`tests/bugs/recovery/silent_group_blocks_other_attachments.py --reboot` shows the wait, as an expected failure.

`tests/bugs/recovery/rolled_back_controllers_reuse_volume_id.py`, and in `crates/qblock-controller/tests/controller/recovery.rs`
`issues_no_revision_after_restart_while_two_members_of_group_are_silent` and the two tests after it.
