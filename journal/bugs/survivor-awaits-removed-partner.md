# A rebooted survivor awaits a removed partner

Open. No data is lost, and the error names the remedy.

Three machines lose power. A returns from an image, B never returns, and C has only rebooted. The operator removes A and B, adds nodes, and runs `group rebuild`.
The rebuild replaces one lost member of each group, which restores a majority, and leaves the other to an ordinary replacement.

C is unconfirmed, and votes only in a replica set with whose other members it has compared its log (R9). It has done so with A, but not with B.
If the rebuild replaces B, C votes. If it replaces A, C awaits B, and so does the replacement of B, which needs C. `node confirm` ends the wait.

The rebuild takes the emptiest node that the racks permit, so the outcome depends on when the new nodes' heartbeats arrive. A test that added one node in each of the two racks
therefore failed once on a loaded machine, and did not finish within 100 s in three of six repeats. It now adds both nodes in the rack of A, and confirms C, as the procedure says. An expected failure omits the confirmation.

A wrong guess: two new nodes in the rack of B do not make the rebuild replace B. That run failed too.
With only two active racks, the racks restrict nothing, and the rebuild replaces the first lost member. That makes both tests deterministic.

The earlier test also checked two things that neither does now: a read between the rebuild and the confirmation, and that C serves without a confirmation if the rebuild replaces B.

Two fixes were not built. The rebuild could replace both lost members. Or a node could stop waiting for a partner in a group whose loss is recorded, because any write that only the partner knew is part of that loss.
