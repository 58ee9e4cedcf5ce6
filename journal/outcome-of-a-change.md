# The outcome of a change

D replaces C, and only A and B vote during the change. With B down, a read needs A and C to abort it, and promise 3 forbids them to wait for witnesses.

## Problem

Both phases of every abort did without silent witnesses. If A was then restored, A and B could still activate the change, while C kept another replica set under the same group epoch.
The simulator showed the two outcomes. By reasoning, one gateway could then use B and C and another one A and D, and each would miss the other's acknowledged writes.

## Rule

1. D proposes the activation only after **both** A and B have promised its ballot, with their positions on their witnesses. C's promise replaces neither.
2. A member gives that promise only if the change's entry arrived while its present process could vote. It stores that it has.
3. A voter that has promised a higher ballot instead aborts without witnesses. Every other phase with two votes needs them.

No activation is proposed in the third case, so a restore can erase the abort but not lead to another outcome. The second step holds that across a restore: a restored machine votes only
once it has the leader's state, or C has compared its log. The first makes the change older than its start, and the second exposes it. The abort therefore still stores both positions on both members.

The read path and the messages are unchanged: the promise is an ordinary prepare. An abort still runs both phases, so a cluster with an earlier build has one outcome without a restore, as before.
A change takes a further round trip and a certificate, which was not measured. It now needs the witnesses of A and B even if C is up; the leader that began it replaces silent ones.

## Options

`experiments/recovery-model/change_model.py` restores A or C up to twice. `change_output.txt` has the traces.

| Rule | Result |
| --- | --- |
| Only D's activation needs the witnesses (the former rule) | Two outcomes |
| Also an activation that a prepare has found | Two outcomes |
| Every second phase | Two outcomes: a complete abort rests on a lost promise |
| Every phase | No violation in 719,977 states. Reads wait for witnesses throughout every change |
| Every phase, and A and C serve reads in the change's epoch once both have promised a higher ballot and accepted no activation | A read is undone **without a restore** |
| **The rule above** | No violation in 1.6 million states with restores of A, and 1.9 million with C |
| The same, without D's prepare; with the promises of any majority; with three promises for the stored positions | Two outcomes each |
| The same, if a voter that has promised the activation aborts without witnesses; if a later start promises it | Two outcomes each |

**Wrong guess.** The fifth row was the plan. But a read can write a pending version back to C. A later prepare on A and B finds B's accept and must activate, and B and D then return the earlier version.

## The window that remains

From A's promise until it learns the outcome, usually three round trips, A and C alone serve no read. That is a [known issue](../docs/known-issues.md).

The following argument claimed that every protocol has such a window. [The review](#review) refuted it. Let it keep promise 2, and let the new replica set acknowledge a write while A and C are down.

1. Take a run in which a change completes. At its start, B and D cannot acknowledge a write without a further message from A or C, because those two must serve reads alone. At its end they can.
2. So some message *m*, from A or C, is the first after whose sending they can. Stop A and C's links to all others directly after *m* is sent.
3. In one continuation *m* is lost, and B and D crash. No process has completed the change, so A and C are two of the three members. In another, *m* arrives, and B and D acknowledge a write.
4. A and C have the same state in both, and no vote may depend on a clock. A reply would be stale in the second, so they give none in the first.

The replica set of promise 3 is therefore undefined for a time, in any protocol. The former rule had that window too: once A had accepted the activation, A and C completed it, and left one running member.

The argument does not show that this window is the shortest, and two parts of it are a choice:

- It begins with A's promise, which is sent when the former accept was, and ends one phase later than before.
- A, C and D together cannot end it without the witnesses, although either outcome would have two running members. They could before.

No rule that *publishes an outcome* there seems able to work. A can be restored to before its votes, so whatever A, C and D decide must equal what A and B would decide alone, for each state of B.
The same holds with A and B exchanged, so no single step of one node could change the outcome. A and B must be able to decide alone, because C is dead in a replacement and D can fail.
This is reasoning, and only the rows above were checked.

Reads from all of A, C and D, with their write-backs on all three, would need no outcome. C and D would have to vote on reads, prepares, floors and listings, with rows and pending limits for both.
That was not built. `reads_from_voter_and_leaving_and_joining_nodes_without_witnesses` is an expected failure.

## Review

An independent model-run review **refuted** the argument. Step 3 assumes that no process completes the change before *m* is sent. But promise 3 concerns only reads, and *m* is the message that permits a *write*.
Two disjoint pairs can both serve reads while nobody writes:

1. A and B stop the group's writes, and settle its pending records. A and C, or B and C, can do that and still read.
2. D copies the rest. The content is now fixed, so any two of A, B, C and D may serve it.
3. The change is complete once A, B and D know that. Until then, every pair of the old replica set still reads.
4. A and B refuse reads with C, and tell each other or D. That is *m*. Writes resume.

An abort withdraws D's reads in the same way, before A and C may write. So a majority of the current replica set can always read, and the steps only prove a window for *writes*, which the promises permit.
The price is a pause of a group's writes in every change, for D's last copy and three round trips. This is reasoning, with no model and no restore, and it was not built.
The window loses nothing and gives no wrong answer. `reads_from_voter_and_leaving_member_after_promise_of_activation` is its expected failure.

For A, C and D together, a *rebooted* voter of an undecided change could also need C or D to compare its log. Those two could then stand in for its witnesses. That was not built either:
in a replacement, a rebooted A and a running B would wait for D, where the witnesses confirm A today.
