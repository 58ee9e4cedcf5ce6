# Leaderless reader sees dead write

[The review of late writes](../review-of-late-writes.md) has the present state and tests.

Found by a model-run review of the journal of 965defd.

## Symptom

A gateway that reaches no leader reads a block from two members. The holder has died with an unacknowledged write on the third. That write later appears.
No acknowledged data is lost, and no read returns an older version.

## Partial fix

Such a reader asked only two members even if it reached all three, so 12 to 18 of 32 blocks changed without any fault of a node. A reader that could not
check the holder now awaits every member that is not suspected, for up to 1 s, in reads and block status. It then commits the write at its first read.

Cost: a third request per read, and 1 s for the reads that find a member silent, until its connection fails.

The write can still appear if the reader does not reach its member, or if the dead gateway's kernel delivers it after the read. The second path showed by accident:
a killed process's sockets escaped the test's firewall rule and retransmitted the write.

## What a complete fix needs

The rest is open. A fix seems possible. Let A hold the write, and let the reader reach B and C.

1. Waiting for A or for a leader breaks promise 3.
2. A later reader of A and B must choose the write, unless B shows that C cannot have it. So the first reader must leave a durable vote on B and C that outranks the write.
3. It does not know the write's sequence, so that vote must outrank every ballot that the holder may use without asking a majority.
4. It cannot tell a dead holder from a live one. A live holder therefore either stops, or from then on asks a majority before it uses a ballot.

## Attempt: the holder stops

The reader itself made the [fence that keeps the revision](unconfirmed-leader-reader-sees-dead-write.md), and pushed it to the members. The test below then passed.
But one read through a gateway that was cut off from the controllers gave a healthy holder `EIO` on real processes, although that holder reached the leader.
Without controllers it could not attach again at all. By reasoning, it also costs more than availability:

- It aborts a live holder's writes in flight, so a mere read leaves them half applied.
- The controllers do not know of the reader's epoch, and issue the same number to the next attachment or snapshot. A node that has the reader's entry then serves that epoch without
  the real entry, and no unclean mark reaches the controllers. That needs the reserved epoch below.
- Nodes must take the reader's unsigned entry, which [they no longer do](unbounded-revisions.md).

These are worse than an unacknowledged write that appears late, so the change was undone.

None of the 188 client tests in the simulator noticed it; `fencing::keeps_writing_after_read_of_client_that_reaches_no_controller` was added for that.

## Not built: the holder prepares

The controllers reserve the epoch after each attachment's. A reader without a leader starts it, with an unclean mark, and R5 then makes its reads final. An earlier
version of this file objected that each unwritten block would need a row; absence floors avoid that. The holder continues in that epoch, but prepares each ballot on a majority before its accept.

- A write in flight would have to continue under another attach epoch, which the protocol and its checks forbid today.
- Its prepare needs rows after the write was admitted, so a full cluster could leave it half applied, against promise 4.
- The controllers must learn of the epoch before they can clear its mark, and every request to them that names an epoch must accept both.

## Not built: generations within an attachment

The high bits of a ballot's sequence could be a generation, which a reader raises for one group and the holder claims on a majority before it uses it.
That needs neither the controllers nor rows for the holder. But absence floors hold only an attach epoch, so the node journal, the store's rows, replica set
changes and purges would all change. Each such read would also sync on two members. It was left out as riskier than the bug.

## Not built: resolutions that abort

A resolver with all three promises may discard a record that only one member holds. That would pass the test below, but the write would still appear if the
resolver reached only A and B. It would also discard an acknowledged write whose other holder was rolled back unnoticed.

## Attempt: every write takes two phases

Step 3 fails if a majority knows each ballot before any member votes for it. In [this patch](../../experiments/two-phase-writes.patch), a writer always persists its blocks on two members first (R15's first phase).
A reader without a leader resolves a key whose promise exceeds its highest accepted ballot. That needs no controller, no new format and no fence of a live holder, so promise 3 and C9 do not exclude a fix.

The test below then passed 3 of 3 runs on real processes. But the median 4 KiB write of a healthy cluster went from 2.9 and 4.8 ms to 11.8 and 14.2 ms, in two runs of debug builds on a busy machine.
16 of 236 client tests in the simulator failed, among them those of one round trip per write; the others were not diagnosed.

It was not kept. It would break the promise of one synced round trip for every write, to extend promise 2 to a reader that it excludes. A writer cannot do it only when needed, since it does not know that a later reader will lack a leader.

## Test

`tests/bugs/clients/leaderless_reader_sees_dead_write.py --all-members`, which failed before. Without the option it is an expected failure.

## Review

An independent model-run review found no error in the four steps, and no fix that is simpler than generations within an attachment. They show that a fix needs a
protocol change, not that none exists.

A second such review agreed with the rejection of resolutions that abort: a resolver of A and B cannot exclude that C has accepted the write.

An independent model-run review of the later additions upheld that a writer cannot limit the two phases to the writes that need them. The attempt shows that a fix exists,
and was rejected for its latency. Its 16 failed tests were not all diagnosed, so it does not show that this patch is correct.
