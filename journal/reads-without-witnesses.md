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

## A discard that changes nothing: open

Zeros over zeros send no accept, so they have no ballot to renew. Only C holds a dead gateway's write, and another gateway's read commits it on A and C. After the restore, A and B report an unwritten block,
and the writer acknowledges its discard. C then returns with the dead write. A gateway that has seen A's lost vote exposes the restore itself, so the read and the discard must use different gateway processes.

A tombstone would fix a small discard, but a discard of a whole volume cannot store one for every unwritten block. The matching rule is a new *attach epoch* after the boot, whose floors outrank the read.
A node would have to tell the writer that its epoch precedes an uncompared reboot, and the renewal makes the writes in flight indeterminate. This was neither modelled nor built, and the loss is not known to be unavoidable.
`keeps_unchanged_discard_after_restore_has_hidden_dead_write` is an expected failure.

## The abort of a change: fixed

An abort without witnesses could be erased, and the change then activated. [The outcome of a change](outcome-of-a-change.md) has the rule and the model.

## A witness file that cannot be written

The node retried the write without end, so the disk watchdog took it out of service after 4 s, and a restart failed. With another member down, all blocks of their groups were unreadable.

A failed write now refuses only the node's own position, and only a write that hangs counts for the watchdog. A read treats the file like silent witnesses. It first checks that the voter is still in the same boot,
because a restarted voter refuses too. Writes with two votes still wait for the file. After such a read, a restore of the data directory is detected only as well as one of the whole machine.
