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

## The writer's witness table

An independent model-run review showed that the writing gateway can detect the rollback, if it stores the positions before it acknowledges.
A write now has three durable records first: the third member's vote, or the other two votes' positions in the gateway's file `witness-table`.
A restarted gateway presents these in each `Hello`, and connects to those nodes without waiting for a client.

- A sync for every write was rejected: it would load each hypervisor's system disk in a healthy cluster.
- A sync only for a member that has failed would miss a third copy that is in flight when everything stops.
- If the file fails, or its sync takes over 2 s, the gateway logs that and continues without it. One node and one system disk must not stop writes.

Cost: a write waits for its third vote, for up to 1 ms and one timer tick unless that member is silent, and then for that vote or a local sync. That latency was not measured.
A restore of the whole cluster must also restore or delete the gateways' tables.

## The controllers' witness tables

With the writing gateway down, running controllers knew nothing of the write. A writer now also sends `StoreWitnesses` to all controllers, and awaits a majority.
Each syncs the positions to a table of the same format, and includes them in `FetchWitnesses`. This covers Rust clients, which have no table.

- A Raft entry was rejected: each election would stall writes, and the log would grow with the write rate.
- Each thread has one batch in flight per destination. If the third member is responsive, the controllers are asked only after 10 ms more.
- After a failure or 2 s without a majority, writes continue without the controllers, as C9 requires. The batch is repeated every 250 ms.
- If one destination has the record, the other is awaited until its consecutive batches of over 100 ms add up to 1 s.

Cost: a write with two votes takes a second synced round trip. In one run of debug builds on a busy machine, the median 4 KiB write with a node down went
from 5.1 to 6.1 ms, and stayed at 3.2 ms with all nodes up. Pausing two controllers then stalled one write for 1.0 s.

## What remains

Let B, the writing gateway and every other process that saw A's later position be unreachable. A and C then hold exactly the bytes of an execution in which
A crashed before the write was sent, and there promise 3 requires an answer. Controllers that were down during the write never saw that position, and C9 forbids waiting for them.

Recognizing the restored file by its inode number or change time does not help. A block-level image preserves both. A restore from files
equals a move of the current files to a new machine, after which promise 3 requires the same answer.

If the block is read before B returns, the old content gets a higher ballot and the write is lost for good. For a block's first
write, a read of any unwritten block of its group does that. Without a commit mark, B holds exactly the bytes of an execution in which the write reached only B,
and there R5 forbids its appearance. With a mark, B could propose the record again, and a durable mark before each acknowledgement would cover all writes, for
another round trip and sync. Only the durable mark is built: the old read would remain, a client may have built on it, and overruling a committed ballot conflicts with R17 and rebuilds.

## Test

`tests/bugs/disks/restored_node_votes_despite_gateway.py`, also with `--case pause`. `--with-witness-file` failed before the table, and also runs with `--holder-first` and
`--other-reader`. `--without-writer` failed before the controllers' tables; with `--without-controllers` too, it is the expected failure. `rollback::keeps_*unwitnessed_write*` are in the simulator, whose gateways have no table.

## Review

An independent model-run review could not refute the argument for the case in which every process that saw A's later position is unreachable. But the product chooses
those processes, so the argument does not cover a restarted Rust client, a gateway that continued without its table, or controllers that were reachable during both
the write and the read, as with `--without-writer`. The controllers' tables were added for these.

A second independent model-run review, by reading, could not refute it either if the controllers are down during the write. It does not cover these cases:

- A writer skips reachable controllers once they have been slow for 1 s, and after a failed batch until a retry succeeds. C9 does not require that.
- The permanent loss after B's return. B now [syncs its commit mark](bug-forced-removal-gives-up-acknowledged-write.md) before the acknowledgement, so it no longer has the bytes
  of a write that reached only B. It could report the conflict, or keep its copy. Only the old read is unavoidable.
