# The outcome of a change

D replaces C, and only A and B vote during the change. With B down, a read needs A and C to abort it, and promise 3 forbids them to wait for witnesses.

## Problem

Both phases of every abort did without silent witnesses. If A was then restored, A and B could still activate the change, while C kept another replica set under the same group epoch.
The simulator showed the two outcomes. By reasoning, one gateway could then use B and C and another one A and D, and each would miss the other's acknowledged writes.

## Rule

1. D proposes the activation only after **both** A and B have promised its ballot, with their positions on their witnesses. C's promise replaces neither.
2. A member gives that promise only if the change's entry arrived while its present process could vote. It stores that it has.
3. A voter that has promised a higher ballot instead aborts without witnesses. Every other phase with two votes needs them, or [the joining node](#the-joining-node-as-witness).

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
- A, C and D together could not end it without the witnesses, although either outcome would have two running members. They [now can](#the-joining-node-as-witness).

No rule that *publishes an outcome* there seems able to work. A can be restored to before its votes, so whatever A, C and D decide must equal what A and B would decide alone, for each state of B.
The same holds with A and B exchanged, so no single step of one node could change the outcome. A and B must be able to decide alone, because C is dead in a replacement and D can fail.
This is reasoning, and only the rows above were checked.

Reads from all of A, C and D, with their write-backs on all three, would need no outcome. C and D would have to vote on reads, prepares, floors and listings, with rows and pending limits for both.
That was not built.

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

For A, C and D together, a *rebooted* voter of an undecided change could also need C or D to compare its log. The next section builds that.

## The joining node as witness

The argument above assumed that a restored A and B decide alone. They need to after a kill, but a reboot during a change is rare enough to ask for more.

1. For its own abort attempts, D stores the positions of C and one voter on both of them and in its journal, instead of on their witnesses. Such an attempt also completes an activation that it finds.
2. A voter that has promised the activation, and has rebooted since the change began, votes on it only once C or D has compared its log. It reports to D for that.
3. A rebooted C needs D, or both voters.
4. A voter does not wait once C and D are both lost, because both outcomes then leave the same members. C votes on the abort of a voter that has not promised, which asks with `VoteOnAborts`.

A change without a failure sends the same messages as before, and its activation still uses the witnesses. No request's path changes.

| Rule | Model | Simulator |
| --- | --- | --- |
| **All of them** | No violation in 6.9 million states with restores of A, and 9.6 million with C | One outcome in 1,540 schedules with random partitions and one restore |
| Without the second | Two outcomes | Two outcomes |
| Without the third | Two outcomes | Two outcomes |

**Wrong guesses.** The review's proposal had only the second rule. But C's image can predate the whole change, and B and C then activate what A and C have aborted.
C first did not wait for lost nodes either. But A and D can have acknowledged writes after an activation that C's restore has erased, and B and C would then abort and return the previous content.
A first design let the rebooted member vote and mark its reply. A message cannot gain a field, and a refusal is also safe with a proposer of an earlier build.
The model first found two outcomes with all rules, because it let D store a position of a start that it had already seen superseded. `store_position` refuses that.

A member of an earlier build does not wait, so a cluster with one has one outcome only without a restore.

## What remains

| Case | Effect | Test |
| --- | --- | --- |
| B and D fail after A's promise | A and C serve no read without their witnesses, nor after an activation. If C has also rebooted, the witnesses no longer help | `reads_from_voter_and_leaving_member_after_promise_of_activation`, an expected failure |
| A reboots after its promise, and C and D stay down | A and B serve all requests, but get no third copy until one returns or both are removed. This is the price of the second rule | `ends_change_after_reboot_of_voter_once_leaving_and_joining_nodes_are_removed` |

Only the review's design with fixed content removes the first, and no design does so without stopping writes:

1. The replica set changes at one step of one node. Directly before it, A and C must serve reads alone, and directly after it B and D. One of those pairs does not contain that node, so at some instant both pairs serve reads.
2. If a write can be in progress then, let it reach A, and partition the pairs. A cannot tell whether B has it too, and whether a read of B and D has returned it or the previous version. Either reply of A and C can break promise 2.

So every relocation would stop its groups' writes for D's last copy and three synced round trips, and would first have to resolve their pending writes. Relocations run when the cluster is under pressure, where the p99 is the main figure.
The gain is a read during two failures within a few milliseconds, with either the witnesses and the leader unreachable too or an activation already accepted. It was not built, and its cost was not measured.
