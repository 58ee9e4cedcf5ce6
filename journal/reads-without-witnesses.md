# Reads without witnesses

[Certificates](certificates.md) let a read proceed once only its two voters have stored their positions. If voter A's whole machine is then restored, and the other voter C is silent,
the read can be undone. That follows from promise 3. This page is about the writes that were lost with it. B is the third member.

## A write that is acknowledged later: fixed

1. A write reaches only B, under ballot 1.
2. A read without witnesses runs both phases on A and C, and commits the old content under ballot 2.
3. A is restored, and forgets ballot 2. It accepts the write, which gets a complete certificate from A and B.
4. C returns, and its ballot 2 outranks the acknowledged write.

**Rule.** Two votes count for a write only if the writer had seen both voters' boots before it first sent the ballot. Otherwise it repeats the accepts under its next sequence.

A resolver's ballot is a later round of a ballot that it has seen for that key. A promise that a restore has lost is older than the boot that follows, so a sequence that is allocated after that boot is above it.
Three votes need no rule: C has then accepted the write before its promise, so the prepare has found it. Nor does a later attach epoch, because witnesses confirm A only once it has the leader's fences.
A review found that it had them only in memory, and that a killed process passed on its confirmation without them. They must now be durable first; no test shows that race.
That last step is reasoning; the model has one attach epoch.

Each vote costs a comparison of its boot, and each write a copy of a counter. A write with two votes takes one more round if a voter has restarted during it.
A staged write has seen the boots of two voters before its first accept, so a new gateway rarely pays that.

| Rejected by argument | Why |
| --- | --- |
| The write certifies what the read has left | Only C knows that there was a read |
| A read without witnesses outranks nothing | It must write back above existing promises, and R5 needs it to outrank a dead write |
| The highest version wins, not the highest ballot | No resolution could give up an indeterminate write or a damaged record |
| A commit mark wins over a higher ballot | The mark would need a sync, and the read's second phase can overwrite B's record first |

`recovery_model.py` now protects every acknowledged value, and its mutant `writer_keeps_ballot_after_start` has a trace like the one above.
With the rule, `weak_resolver` has no violation in 6.8 million states, and `weak_reader` none in 5.8 million. The other lines of `output.txt` precede the rule.
The simulator test is `certificates::incomplete::keeps_write_that_restored_voter_accepts_below_its_lost_promise`, with the mutant `R20.ballot-follows-boot`.

## A discard that changes nothing: fixed

Zeros over zeros send no accept, so they have no ballot to renew. [Their rule](unchanged-blocks.md) renews the attach epoch instead.

## The abort of a change: fixed

An abort without witnesses could be erased, and the change then activated. [The outcome of a change](outcome-of-a-change.md) has the rule and the model.

## A witness file that cannot be written

The node retried the write without end, so the disk watchdog took it out of service after 4 s, and a restart failed. With another member down, all blocks of their groups were unreadable.

A failed write now refuses only the node's own position, and only a write that hangs counts for the watchdog. A read treats the file like silent witnesses. It first checks that the voter is still in the same boot,
because a restarted voter refuses too. Writes with two votes still wait for the file. After such a read, a restore of the data directory is detected only as well as one of the whole machine.
