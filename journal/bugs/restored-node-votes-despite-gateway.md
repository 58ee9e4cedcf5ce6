# Restored node votes despite gateway

Found by a model-run review of the journal of 965defd.

## Symptom

A crash directly after a write with two copies, and one restored disk, lose it for good, although its intact copy returns. A paused witness gives an old read.

## Cause and fix

As in [the case without witnesses](restored-node-votes-without-witnesses.md). Both cases of the script passed 3 of 3 runs.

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
- If the controllers have the record, the gateway's table is awaited until its consecutive batches of over 100 ms add up to 1 s.

Cost: a write with two votes takes a second synced round trip. In one run of debug builds on a busy machine, the median 4 KiB write with a node down went
from 5.1 to 6.1 ms, and stayed at 3.2 ms with all nodes up. Pausing two controllers then stalled one write for 1.0 s.

## What remains

Let B, the writing gateway and every other process that saw A's later position be unreachable. A and C then hold exactly the bytes of an execution in which
A crashed before the write was sent, and there promise 3 requires an answer. Controllers that were down during the write never saw that position, and C9 forbids waiting for them.

Recognizing the restored file by its inode number or change time does not help. A block-level image preserves both. A restore from files
equals a move of the current files to a new machine, after which promise 3 requires the same answer.

## The returning holder restores the write

If the block was read before B returned, the old content got a higher ballot, and B replaced the only intact copy by it. For a block's first write, an absence floor did that.

A resolution never proposes a version below one that was committed under a lower ballot. B has a durable commit mark, so such a record, in an accept or a partner's listing,
proves a lost vote. B now refuses it, logs a warning, and accepts its own record under the next round of that ballot. That is below every later write, and ordinary resolution does the rest.

- Changing the readers' tally was rejected: it does not see a committed record below a pending one, and B must refuse the accept anyway.
- A ballot above B's own promise was rejected: it could outrank a newer write that B has missed.
- The earlier objection, R17 and rebuilds, applies only to a version without an intact copy, which the rule excludes. It also excludes a flatten's retry, and an absent record above a tombstone, which a purge causes.

Cost: a client that read the old content sees the block change, as it already did if no resolution had taken place. That includes a snapshot that was taken meanwhile.

The write stays lost if a later one patches the old content, or if B is replaced before it returns. B's record is then legitimately superseded or surplus. A discard is not restored over an absent record.

## Further gaps in the evidence

A model-run review found these by reading. Each then failed in a test.

- A writer skipped controllers that had been slow for 1 s. It now awaits them until a batch fails or takes 2 s, which it cannot tell from their absence (C9).
  Cost: with a member down, writes run at the pace of the controllers' disks, and their pause stalls writes for 2 s instead of 1 s.
- A reader's write-back or resolution with two votes stored no positions. It now waits like a write. Cost: one more synced round trip for such a read.
- A discard of zeros sent nothing, and was acknowledged before the write that it relied on. It now waits for that write.

A read of a write that is committed but not yet acknowledged can still precede its witnesses. Preventing that needs the marks to follow the witnesses, which is a third round trip.

## Test

`tests/bugs/disks/restored_node_votes_despite_gateway.py`, also with `--case pause`. `--with-witness-file` failed before the table, and also runs with `--holder-first` and
`--other-reader`. `--without-writer` failed before the controllers' tables; with `--without-controllers` too, it is the expected failure, for its first read only.
`tests/bugs/history/slow_controllers_miss_witness.py`. In the simulator, whose gateways have no table: `rollback::keeps_*unwitnessed_write*`, `restores_outvoted_write_*`,
`refuses_write_back_of_record_*` and `two_votes::*witnesses*`.

## Review

An independent model-run review could not refute the argument for the case in which every process that saw A's later position is unreachable. But the product chooses
those processes, so the argument does not cover a restarted Rust client, a gateway that continued without its table, or controllers that were reachable during both
the write and the read, as with `--without-writer`. The controllers' tables were added for these.

A second independent model-run review, by reading, could not refute it either if the controllers are down during the write. It does not cover these cases:

- A writer skips reachable controllers once they have been slow for 1 s, and after a failed batch until a retry succeeds. C9 does not require that.
- The permanent loss after B's return. B now [syncs its commit mark](forced-removal-gives-up-acknowledged-write.md) before the acknowledgement, so it no longer has the bytes
  of a write that reached only B. It could report the conflict, or keep its copy. Only the old read is unavoidable.

Both were then fixed as above, except that writes still skip the controllers after a failed batch, until its retry succeeds.

An independent model-run review of the later additions upheld the loss after a patch of the old content, which follows from the unavoidable old read, and that a writer
cannot tell stalled controllers from absent ones. It did not uphold the loss after B's replacement. If B returns, it still has the durable mark, and could compare that
record with the members' before it treats its copy as surplus. The read that precedes its witnesses is open for the cost of a round trip. `tests/bugs/disks/restored_node_loses_patched_block.py`
is an expected failure for the loss after a patch. None shows the other two.

## Result

The old read was unavoidable only while every start had to vote. A rebooted node now [waits until it is confirmed](../confirming-a-start.md), and all these scripts pass.
