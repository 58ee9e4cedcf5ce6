# Restored node votes despite gateway

Found by a model-run review of the journal of 965defd.

## Symptom

A crash directly after a write with two copies, and one restored disk, lose it for good, although its intact copy returns. A paused witness gives an old read.

## Cause and fix

As in [the case without witnesses](bug-restored-node-votes-without-witnesses.md). Both cases of the script passed 3 of 3 runs.

## What remains

An image of the whole machine also restores the witness file. Let A be restored, B be down, and C have missed the write. A and
C then hold exactly the bytes of an execution in which A crashed before the write was sent, and there promise 3 requires an
answer. So the nodes alone cannot prevent the old read. An independent review
pointed out that the writing gateway could, if it returns first and had synced the position before its acknowledgement. That is
not built.

The write could still be recovered when B returns, if each write with two votes waited for a durable commit mark on both
voters. Without the mark, B's record looks like a dead gateway's unacknowledged write, which R5 must suppress. That needs
another round trip and sync before nearly every acknowledgement, and is not built. `--with-witness-file` shows the case.

## Test

`tests/bugs/disks/restored_node_votes_despite_gateway.py`, `tests/bugs/disks/restored_node_votes_despite_gateway.py --case pause`.
