# A silent node delays a gateway's stored witnesses

Found by an independent model-run test of 3896c2d. By the code, it is a regression of the [check for a restored cluster](late-gateway-retires-restored-cluster.md).

## Symptom

All processes crashed directly after a write with two votes. One holder was restored with its credentials directory, and the other stayed down.
The writing gateway started 1 s before the restored node, and could reach it. Another gateway read the old content, which remained after the
second holder had started. The restored node detected its rollback 4.3 s after its start.

## Cause

`record_loaded_witness` delayed the `Hello` to each node of the table until `detect_cluster_restore` had ended. One silent node made that take 5 s,
or 1 s after another node's denial. Here it was a paused node without groups. A starting node waits only 500 ms for gateways.

## Fix

Each connection to a node of the table starts with `CheckStoredWitness`. A node that has the position gets its `Hello` at once, so no other node delays it.
One that lacks it abstains until that connection's `Hello`, which presents the witness or, after a restore of the whole cluster, omits it. If the connection
closes first, the node ends its incarnation: the evidence must not vanish with the gateway.

Rejected: a longer wait at each start of a node, which would only move the limit.

Cost: one more round trip per connection of a restarted gateway. A rolled-back node abstains for up to 5 s before it rejoins, or 60 s if no node of the table is intact and reachable.

## Test

`tests/bugs/recovery/silent_node_delays_stored_witness.py` showed the loss in 25 of 27 runs. The controllers now also witness its write, so
`--without-controllers` tests this fix alone; it failed in 2 of 3 runs before.
