# Witnesses of a rollback

Replaced by [confirming a start](confirming-a-start.md).

## Problem

The fault model excludes a disk that is rolled back while all its witnesses are unreachable. Of 1,024,000 schedules on 9007bcb,
4,329 ended at that limit, and the check did not prove it for any of them. It excused every undetected rollback unless the schedule
promised that nothing hides a witness, and it ignored the controllers. Where the promise held, the simulator itself delayed the node's start until
the gateway had reported, which no real node did.

A running gateway with a working network could in fact stay unheard:

- It sent its position to the node only with its next request.
- It reported to the controllers once, so their outage lost the report.
- A node that restarted within milliseconds asked them before that report had arrived.
- After a power loss, the gateway takes up to 15 s to notice that the connection has ended.

## Options

A gateway does not listen, so the node cannot ask it. Only the last option was built; the others are reasoning.

| Option | Verdict |
| --- | --- |
| The leader asks all gateways through their sessions | Fails without controllers, which is when the gateway is the only witness |
| Gateways probe idle connections | 36,000 messages a second with 60 gateways and 600 nodes, always |
| A TCP keepalive of 1 s | None is sent while a commit mark is unacknowledged, and retransmissions back off to 6.4 s |
| Every restarted node waits 15 s | Right, but a killed process has closed its connections long before |
| **A witness reconnects by itself, and a restarted node waits until it must have done so** | Nothing on the request path, and no message in a healthy cluster |

Each process that holds a node's position connects again 200 ms after a connection has ended, until that incarnation is lost. Its `Hello` carries the
position. The node waits 500 ms, and only then asks the controllers and partners, so it also gets what a gateway has relayed to them in that time.
The wait has ten parts, because one timer would expire during a pause of the node.

A machine that lost power has closed nothing. The node therefore also waits until the machine has been up for 15 s, or for a whole 15 s if its host label has changed. A
real reboot takes about that long anyway.

The cost is 500 ms more for each restart, and five connection attempts a second from each peer of a node that is down.

The witnesses of a write with only two copies go to the partners after 20 ms instead of 500. That check took any later reply of the third member as
progress, and ran once for each batch of marks. It now looks for an unanswered write, and runs again for later marks.

## The check

`cluster/rollback.rs` knows which positions each rollback has destroyed, and since when each gateway, node and controller has held one. At the node's
first vote, each running witness needs a recorded reason:

| Result | Condition |
| --- | --- |
| The run continues under all checks | No process has ever held a lost position |
| `WitnessesStopped` | Each one that did was down, or had lost it in its own crash |
| `WitnessesCutOff` | Since the node's start, each running witness was restarting or paused (still, or for 100 ms), or the network lost, held or delayed by 100 ms a packet that opens or closes their connection or carries the comparison |
| `WitnessLate` | The position first reached a reachable process over 100 ms after the node's recovery |
| Failure | Anything else |

The reason is a packet that a fault really hit, not a rule that was in force. A node that never asks, or a gateway that never connects, therefore has no excuse.

Only 6 of 6,000 schedules then ended at the limit, all with stopped witnesses, so the new branches were hardly tested. The fault `HiddenRollback` drops the commit
marks, heartbeats and reports around a rollback. With it in every schedule, 428 of 10,000 ended at the limit, and one failed: the network had lost a `Hello` while the node was
still recovering. That was the check's error, whose period began only after the recovery.

The wait also kept most restarted nodes from voting before their round had ended. In 70% of the schedules, a node that was not rolled back skips it.

## What the check found

Two campaigns followed: 448,000 schedules on 98158ec, and 269,767 on 6314a92, half of them with `HiddenRollback` in most rounds. Eight failed, all by a vote despite a
reachable witness. Each was a defect of the product, and has a test in `tests/membership/rollback.rs` and a mutant.

| Seeds | Defect | Fix |
| --- | --- | --- |
| 90269500, 90421900, 90086047 | A witness stopped reconnecting once the member was removed or replaced. The rolled-back node knew of neither, and voted | It stops only when a removed node is in no group |
| 90140513 | The disk held a replaced incarnation. The controllers said so only in reply to a heartbeat, which was lost | `FetchWitnesses` names the later incarnation |
| 90199661 | The node's old map had no partners. When it learned of one, its first pending limit carried the new position, which replaced that partner's witness before the comparison | A restarted node compares before it sends a limit or a grant |
| 90386008 | The witness was not a partner in the node's old map, and had no connection to it | A node connects to every node whose position it loads or is sent |
| 91239098 | The disk was rolled back to before its grant, and obtained the same incarnation again. It had ignored the `Hello` that came first | That witness is compared after the grant |
| 91272631 | The controllers refused a removed node, which took that for an outage | It abstains |

The last two seeds need the changed mix of faults, which was not committed. Three of the first tests of this work passed under their mutants, because another path had the same effect, such as a late
commit mark that opened the connection. Rollback detection has so many paths that a test must block all others, or bound the time.

Of 1,024,000 schedules on 4996379, one more failed. In seed 100189514 the only witness was a former partner. Its direct connection was refused shortly before the node started, and it then
waited for a relay, so its `Hello` would have come 60 ms after the vote. A node now repeats the direct attempt while it awaits the relays.

## What remains

- A gateway must complete its handshake within 300 ms. One that is slower, or was cut off when the node stopped and has not noticed yet, counts as unreachable.
- If a gateway crashes within 500 ms of a write with three copies, or 20 ms of one with two, it takes the only witness with it.
- A disk that moves to another running machine with the same host label gets only the short wait, although the old machine may have closed nothing.
- A node that has voted in one group can have its new position relayed to a partner that it could not reach, which replaces that partner's older witness. That partner was unreachable at the first vote.
