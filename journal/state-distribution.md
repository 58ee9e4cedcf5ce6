# Distributing the cluster state, and what the leader keeps in memory

## Problem

1,000 nodes and all gateway threads need each change of a state with 65,536 groups and thousands of
volumes. One leader thread serves them and also runs Raft. All figures here are estimates; none was measured.

## Decisions

**Nodes pull with their heartbeat; client sessions hold a long poll.** Pushing each revision would turn
3,000 attaches into 3 million messages. With pulls, a node's cost is one message a second at any rate of
change, and a node that needs an entry sooner gets it from the client that uses it. Polls are answered for a
state change at most 4,000 times a second in total. A request to a holder bypasses that limit.

**Updates come from the last 256 revisions.** Scanning for newer entries touches about 5,000 entries with
3,000 volumes, which is harmless, but 100,000 at the catalog's limit, which at 5,000 replies a second is more
than one core. A process that is further behind still gets a scan. Scans run one at a time with a yield
between them: after the placement all nodes ask for the whole map at once, and seconds of uninterrupted
encoding would cost the leader its term.

**Heartbeats are not logged.** Space reports, session liveness and the progress of the background pass are
soft state that a new leader collects again. Only conclusions are logged: liveness changes, and one batch of
witnesses per tick. Batching of commands is left to openraft and the storage task's group commit.

**A new or stalled leader draws no conclusion from silence.** Its timers start when it starts listening, and
again if it misses its own tick. Otherwise a paused leader would declare every node down on resuming.

**A witness is kept per boot.** The first idea was the highest position per node. A node rolled back from
(boot 3, sequence 100) restarts as (boot 4, sequence 51), which is higher and would replace the evidence
before the node has seen it, if one reply is lost. The last four boots are kept instead.

**Operator commands carry a request identifier.** Commands by name are not idempotent under delay: a
duplicate `create` after a `delete` brings the volume back. Compare-and-swap on the revision would make
3,000 concurrent clones conflict with each other. The last 16,384 results are replicated instead. Refusals
are recorded too, or the duplicate of a refused `delete` could succeed later.

**"An outage of several racks" means a silent majority in two racks.** Counting any silent node would pause
replacement whenever two of 600 nodes are down. Nodes that are already replaced everywhere do not count.
When a pause or hold ends, the grace period starts again, or the last rack to power up would be replaced at
once.

**Lowering a space limit lowers those below it.** Strict validation refused `high_water 90%` followed by
`low_water 88%`, which is the order in which an operator types them.
