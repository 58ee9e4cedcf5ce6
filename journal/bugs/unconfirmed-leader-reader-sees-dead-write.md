# Unconfirmed leader lets a reader see a dead write

Found by an independent model-run test of this release's fixes; 0.2.0 does not have it.

## Symptom

After a restart of the controllers with two nodes of another group down, a reader read a block, and then a dead gateway's write to it.

## Cause

A leader that awaits [the nodes' confirmation](rolled-back-controllers-reuse-volume-id.md) refused polls and
`FenceSilentHolder`, so readers behaved as [without a leader](leaderless-reader-sees-dead-write.md).

## Fix

Such a leader now answers polls, marked as unconfirmed, and clients use it only to check a holder. It ends an attachment with
`FenceWithoutRevision`, which raises the attach epoch and keeps the entry's revision, so it hides no evidence of a rollback. Entries of one revision are
ordered by their attach epoch. The reader carries the entry to the nodes. After the confirmation, the leader publishes it under a new revision, and only then can its unclean mark be cleared.

Rejected by reasoning: a fence with a real revision, and a record of the revision at which the wait began. A late node can learn the new revision
from a gateway before its first heartbeat, so that it either hides a rollback or reports a false one.

## Cost

A live holder that an unconfirmed leader has not heard for 4 s can be fenced by a reader, and cannot attach again before the confirmation. Every detach in that time is unclean.

## Test

`tests/bugs/clients/unconfirmed_leader_reader_sees_dead_write.py`; `fencing::hides_dead_holders_write_from_reader_of_unconfirmed_leader` and
`fences_only_silent_holder_and_issues_no_revision_before_confirmation`, which both failed before the fix.
