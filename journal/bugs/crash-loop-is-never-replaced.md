# Crash loop is never replaced

Found by an independent model-run test of 965defd.

## Symptom

A node in a crash loop is never replaced; one with packet loss keeps its groups and delays writes by seconds.

## Crash loop

Each start sent a heartbeat, which restarted the grace period. The leader now counts a node as silent once it has started three
times over a whole grace period without running for 10 s. Ignoring the heartbeats of a node that abstains was rejected: a node
that rejoins abstains for long. A new leader starts the count again.

## Packet loss

With 20% loss, a node is slow in bursts. A gateway forgot the slowness at each fast reply, and the node after 5 s without a report.
The reports also waited behind the writes' retransmissions, so `slow_seconds` never reached 60.

A gateway now keeps a history of each node across connections (`slow_history.rs`). A node that is slow or silent for over a quarter of
the time, without a gap of 15 s, is told the whole duration once that reaches 30 s. It is not told while a partner is slow too,
because the cause can be the gateway's link: 20% loss there marked no node as slow.

The first attempt sent these reports on the connection of the writes. They arrived up to 40 s apart, and the groups moved in time in
only 3 of 7 runs. With silence counted and a connection of their own, all groups had moved after at most 90 s in 5 of 5 runs.

Cost: one more connection from each gateway thread to such a node. Writes still wait for seconds until the groups have moved.

## Test

`tests/bugs/reports/crash_loop_is_never_replaced.py`, `tests/bugs/reports/lossy_node_keeps_its_groups.py`.
