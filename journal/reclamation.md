# Reclamation without a scan

## Problem

Deleting a volume or a snapshot can release millions of copies on one node. Dropping them must not
stall writes, must resume after a crash, and must not visit the rest of the node. This entry is
reasoning, checked by the tests in `crates/qblock-sim/tests/node`.

## Remembering the work

| Option | Consequence |
| --- | --- |
| A durable queue of jobs | It must be written atomically with the catalog change, and a node that skips revisions never sees the individual deletions. |
| Walk every volume with snapshots after each start | A scan of most of the node. |
| Derive the work from the catalog | Built. |

A deleted volume needs no record: it is due while the store has entries of it. For layers, the node
counts those at which no read starts. Each snapshot deletion and each revert adds one, and nothing
lowers the count. The journal holds the count at the last complete walk of the volume, so an
interrupted walk starts again and creating a snapshot causes none.

A commit drops the layers that it hides in the same log step, so overwrites after a snapshot deletion
free space at once.

## Pace

A batch is 128 copies, followed by a 1 ms sleep. That bounds the rate at 64,000 to 128,000 drops per
second, or at least 4 GB/s of slots, which is above any write rate of one node. Only yielding between
batches would be faster, but drops would then fill the log and make writes wait for its compaction.

Demotion is not on the write path. A reservation that finds only surplus or cached copies demotes
them itself; the background task keeps that rare by stopping at low water.
