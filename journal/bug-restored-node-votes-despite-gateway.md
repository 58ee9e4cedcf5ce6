# Restored node votes despite gateway

Found by a model-run review of the journal of 965defd.

## Symptom

A crash directly after a write with two copies, and one restored disk, lose it for good, although its intact copy returns. A paused witness gives an old read.

## Cause and fix

As in [the case without witnesses](bug-restored-node-votes-without-witnesses.md). Both cases of the script passed 3 of 3 runs.

## A restored witness file

An image of the whole machine also restores the witness file. Let A be restored, B hold the write, and C have missed it. A and C then
outvoted B even if B was running, and B could discard its own copy when it returned. Two rules now prevent that:

- Before its first vote, a restarted node adopts the pending records of each reachable partner, and the committed ones among the last 16,384
  rows of that partner's recovered log. It has not voted since its start, so this equals a write-back that arrived before its stop.
- A node that resolves its own pending record awaits its own promise.

Cost: one request per partner and 1,024 records at each start, and a fetch of each pending block that the node lacks.

## What remains

If B is down, A and C hold exactly the bytes of an execution in which A crashed before the write was sent, and there promise 3 requires an
answer. So the nodes alone cannot prevent the old read.

Recognizing the restored file by its inode number or change time does not help. A block-level image preserves both. A restore from files
equals a move of the current files to a new machine, after which promise 3 requires the same answer.

The writing gateway could prevent it, if it returns first and had synced the position before its acknowledgement. That is not built.
An independent model-run review therefore rejected the claim that no fix exists: a write with two copies can wait for a third durable
record on the gateway or the controllers, at the cost of write availability.

If the block is read or resolved before B returns, the old content gets a higher ballot and the write is lost for good. For a block's first
write, a read of any unwritten block of its group does that. Without a commit mark, B's record looks like a dead gateway's unacknowledged
write, which R5 must suppress. B could propose a marked record again, and a durable mark before each acknowledgement would cover all writes, for
another round trip and sync. Neither is built: the old read would remain, and overruling a committed ballot conflicts with R17 and rebuilds.

## Test

`tests/bugs/disks/restored_node_votes_despite_gateway.py`, also with `--case pause` and with `--with-witness-file --holder-first`;
`rollback::keeps_*unwitnessed_write*` in the simulator. `--with-witness-file` alone is the expected failure.
