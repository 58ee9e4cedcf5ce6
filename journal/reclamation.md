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

A batch was first 128 copies, followed by a 1 ms sleep. It is now 16 copies, with a sleep after every
twelfth batch (`large-node.md`). That measured 64,000 drops per second, or 4 GB/s of slots, which is
above any write rate of one node. Only yielding would be faster, but would keep the thread busy.

Demotion is not on the write path. A reservation that finds only surplus or cached copies demotes
them itself; the background task keeps that rare by stopping at low water.
