# A late gateway retires a restored cluster while a voter is down

Found by an independent model-run test of the [first fix](late-gateway-retires-restored-cluster.md).

## Symptom and cause

`detect_cluster_restore` decides 5 s after one consistent reply, and for good. Both voters of the gateway's last writes are then retired, the second
when it returns, and reads give `EIO`.

## Fix

The decision has no timeout. It waits while the undecided nodes could still be a majority of some group, until they reply, or are removed or replaced. The nodes that lack their position abstain, which is reversible.

A second, idle connection keeps such a node suspended. On the ordinary one, a request's timeout would close the connection, which retires the node.

Cost: a node that really was rolled back alone abstains in all its groups, and does not rejoin, while a partner in the table is down.

## Test

`tests/bugs/history/late_gateway_retires_cluster_with_voter_down.py`, an expected failure before.
