# One owner for each piece of a node's state

## Problem

`NodeContext` had 21 fields and 152 methods in 26 files. Any module could reach any state, so the rules against a
second borrow were comments, and nothing could be tested without a whole node.

## Options

| Option | Why not, or why |
| --- | --- |
| One event enumeration and one step function | Every handler waits for the log between its checks. As explicit states, the write path would have been rewritten while its protocol was changing too |
| A task and a channel per subsystem | A check of epochs must share one synchronous step with its mutation. A message in between would break that |
| Shared parts below, subsystems above (chosen) | The parts depend on no subsystem. A subsystem keeps its state private, and wakes one beside it through `Events` |

The parts came first, behind forwarding methods, so that each subsystem could move on its own. Decisions are structs
that take events and the time and have unit tests. A thin task or handler around each performs the I/O.

Joins, catch-ups and the garbage collection came last: `JoinAttempts`, `KeyCopy` and `Collector` hold their decisions. The order
of a join's steps stays one `async` function, because R8 prescribes it and no event changes it.

## What remains shared

`Replica` bundles the shared parts, and most code takes all of them. The journal is one of them, and holds the durable
state of several subsystems. `Acceptor` calls five subsystems, because a write needs slots, rows and limits in one
step. `wiring.rs` holds a handle of every subsystem, but sees none of their fields.

The new assertions have not failed in the simulator.
