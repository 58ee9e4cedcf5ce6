# Where records live and how they commit

## Problem

A write must be durable on two of three nodes within 5 ms at p99, also while one member is dead or
paused, and a block must be readable whenever two of its own members are.

## Options

| Option | Evidence | Result |
| --- | --- | --- |
| A separate metadata tier | Reasoning: the block is unreadable when that tier's majority is down, and reachability needs remote queries | Rejected |
| Raft per placement group | Not built. Between two test machines a 64 KiB round trip measured 2.7 ms and a durable write 0.7 ms, so the hop through a leader nearly doubles latency. 65,536 groups also need timers. | Rejected |
| A Paxos register per block, proposed by the gateway | The attach epoch is phase 1 for all blocks at once, so a write is one round trip | Chosen |

## Wrong first drafts

A randomized one-block model and directed schedules refuted these before the code existed.

| Draft | What went wrong | Now |
| --- | --- | --- |
| A joining node copies from any old majority | Its copy of one member's pending record looks like a commit. Seen in 0 of 30,000 schedules, then in 16 of 2,000,000. | R8 |
| A finished write is resent under a new group epoch | It lands after a discard and its purge | Only the current write is resent |
| A fenced gateway attaches again and retries | It overwrites the next holder's write | No retry across attach epochs |
| Resolving an unwritten block commits a tombstone | It hides the parent of a clone | The absent record kind |
| Every record needs its payload | With one member dead and one full, reads use up the reserve | R1's exception |

## Decisions made while implementing

**Every reader carries an attach epoch.** The first design fenced only attached readers, and had head
reads return the highest stored layer to cope with a stale catalog. That is wrong after a revert,
where the highest stored layer is the abandoned one. Now each request names the attach epoch it knows
and the node demands equality. The fence, the layer chain and the catalog entry became one durable
value, and R5 holds for all readers. The cost is one extra round trip per node after each attach.

**Unwritten blocks after an unclean detach.** While a member is down, two replies of "no record" do
not exclude a dead writer's record on the third.

| Option | Space for reading an empty 1 TiB volume (computed) |
| --- | --- |
| Resolve each block to an absent record | 16.8 million records on each of two members |
| One entry per stripe | 1 million entries on each |
| One absence floor per volume and group (chosen) | At most one entry per group on each |

The first idea for the floor was to let a member claim "absent under the new epoch" for every key it
lacks. That loses data: the key may be committed on the other two, and the floor would outrank it. The
member must first obtain an entry for every key of a fenced partner. A second trap: a floor raised after
a prepare would break that promise, so a prepare stores the current floor in the key's entry.

**Hidden layers.** A reader that finds layer 2 absent and then resolves layer 1 can race with a write to
layer 2 that makes layer 1 garbage. Members that had dropped it would answer "no record", and the
reader would return zeros. Members therefore refuse to vote on a key that they consider unreachable.

**A pending record with a damaged payload** can be neither written back nor ignored by the majority
that sees it. The resolver then waits for the third promise and uses the other two members as its
majority, which is ordinary Paxos: anything committed is on one of them.

**Async code instead of explicit state machines.** The decisions are pure functions in
`qblock-protocol`. The sequencing is single-threaded async code, which the simulator runs unchanged on a
paused clock. Explicit state machines for hedging, retries and state pushes would be several times
longer. The cost is a list of forbidden nondeterministic types, in `ARCHITECTURE.md`.
