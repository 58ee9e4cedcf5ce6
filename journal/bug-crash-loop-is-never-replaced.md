# Crash loop is never replaced

Found by an independent model-run test of 965defd.

## Symptom

A node in a crash loop is never replaced; one with packet loss keeps its groups and delays writes by seconds.

## Crash loop

Each start sent a heartbeat, which restarted the grace period. The leader now counts a node as silent once it has started three
times over a whole grace period without running for 10 s. Ignoring the heartbeats of a node that abstains was rejected: a node
that rejoins abstains for long. A new leader starts the count again.

## Packet loss

Open.

## Test

`tests/bugs/reports/crash_loop_is_never_replaced.py`, `tests/bugs/reports/lossy_node_keeps_its_groups.py`.
