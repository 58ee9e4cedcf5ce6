# The client's write path

Figures marked *simulated* come from `crates/qblock-sim/tests/client`: virtual time, 1 to 2 ms per
message. Everything else is reasoning. Nothing here was timed on real hardware.

## Ordering and merging

A patch needs a committed base, so a block has one version in flight. Skewed and sequential small
writes would then run at one round trip each.

| Option | Consequence |
| --- | --- |
| One lock per stripe | Serializes 1 MiB of unrelated writes. |
| One list of waiting ranges per volume | Each completion scans the list: quadratic in the queue depth. |
| A FIFO per block; a request joins all of its queues at once | Built. No deadlock or starvation, and the work is proportional to the blocks. |

A request that starts takes along every request that waits only for it, up to 32 blocks. 128
concurrent 512-byte writes to one block become 2 versions (simulated). A merged batch that is refused
for space is repeated one request at a time under the same locks, because an overwrite must not fail
with the new block next to it.

Each batch runs in its own task. Running it in the caller's future would save one allocation, but a
caller's timeout could then abandon a write between its accepts.

## The version cache must be exact

The first idea was that a stale base is harmless, since members refuse a patch on another base. It is
not: a member that missed the newer version holds exactly that stale base, and the whole block for
the others would be rebuilt from it. An acknowledged write would be lost.

Entries are therefore keyed by attach epoch, and ordinary reads do not fill them. A base read fills
only unknown blocks, and only in an entry that has existed since before the read was sent.

A cached "all zeros" cannot acknowledge a discard either. That discard sends no accept, so a fenced
client would never notice that another one had written the block. Zeros over zeros always read first.

## After a reader's higher promise

| Option | Consequence |
| --- | --- |
| Resolve the block, then write again if the old version won | Two more round trips. |
| A new version with the same content | Members that committed the first version have dropped the patch's base, and need the whole block. |
| The same version under the next sequence's ballot | Built. Holders need no payload, and the others apply the patch. |

## Credits and staging

The client requests twice its peak number of unanswered blocks per node, at least 8, and returns the
excess every 2 s. `WritePath::Staged` disables the one-round-trip path for comparison.

Wrong guess: credits are only an optimization, so holding them cannot hurt their holder. A write of
one patch and 20 new blocks, with 20 free slots, failed with `ENOSPC` after 20 s (simulated). Each
reply granted credits again, and they took the slots that the request's next stripe needed. An
out-of-space reply now returns all credits and requests none for the rest of the interval.

## The third member

Two requirements conflict. The acknowledgement must not wait for the third member, but new blocks may
skip it only while the cluster has free space for their third copy, and only that member knows.

| Option | Consequence |
| --- | --- |
| Never wait | On nodes of 400, 400 and 48 slots, the test that requires three copies of every block fails (simulated). |
| Always wait for a short time | A slow member delays every new block. |
| Wait only if its latest credit grant showed no free space | Built. At most 20 ms, after which the member counts as slow for a second. A member that has refused a block gets [2 s, once](intermittent-failures.md). |

The call to the third member continues after the acknowledgement, up to 64 MiB per node. Beyond that
the node is skipped and repairs itself later.

## The reserve shares of a full node

**Overwrites.** With randomized retries alone, an overwrite as large as the share starved behind five
small writers and failed with `ENOSPC` after 20 s. Refused overwrites now queue on a semaphore of the
share's size, and the slowest of 30 took 51 ms. The queue has a cost: in a fixed mix of 240 competing
overwrites, the mean latency rose from 14 to 36 ms while the maximum fell from 520 to 58 ms (all
simulated). It is unused until a majority cannot stage an overwrite.

**Write-back.** Blocks that a full member misses must fit its write-back share until their commit
marks are durable, or a reader can be unable to commit them. The first version limited only new
blocks, and only when a reply in the same round showed no free space. The fault simulator found two gaps: a
member that goes down while full sends no such reply, and an overwrite is a new block to a member
that never stored it. The client now remembers fullness across disconnects and counts every payload.

That limit was per client, so several clients together could exceed the share. The holders then issued
permits, which [two-phase writes](write-back-space.md) have since replaced.

## Attachments

Detaching when the last NBD connection closes would make every reconnect depend on the controllers
and empty the version cache. A dropped volume instead stays attached for 30 s, or until another client
asks for it. The timer runs only while the controllers reply.

Wrong guess: after a lost `Detach`, a client can simply attach again. The controllers still list it as
the holder and ask it to release the volume, which it declines because the volume is open. It now
repeats the `Detach` first.

## Large discards

`ListStripes` to a majority seemed enough to find the blocks that hold data. After an unclean detach
it is not: the silent member can hold a dead writer's block, which appears after the discard has been
acknowledged. An absence floor outranks that block only where the others have no entry, so a committed
tombstone from the unclean epoch is unsafe too. Nodes now also list unstable entries, and the client
needs all three replies, or two from members that have raised their floors.

## Errors during the wait for a permit

`attempt_write` treated every error of `commit_stripes` as indeterminate, which was right while that
function began with the accepts. The wait for a missed-block permit was later added in front of them. A
timeout or a fence in that wait then gave `EIO` although nothing had been sent. This was found by reading;
the history checker cannot find it, because an indeterminate write may always have no effect. The error
is now indeterminate only if some stripe has sent an accept. That distinction went away with the permits.

Taking all stripes' permits before the first accept would also make a request of several stripes
refusable. It was not built: by reasoning, requests that hold one permit while they wait for another
can deadlock.
