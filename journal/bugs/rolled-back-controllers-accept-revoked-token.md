# Rolled-back controllers accept a revoked token

Found by an independent model-run test of the [enrollment of awaited nodes](reinstalled-nodes-cannot-enroll.md). 965defd has it too.

## Symptom and cause

The controllers started before the nodes, from images older than a token's revocation, and that token enrolled a gateway. The authority
accepted the state of the unconfirmed leader for every enrollment.

## Fix

With an unconfirmed leader, a token enrolls only under the name of a node in the map. That still admitted a revoked node token under a stopped
node's name, so the token must also be newer than that leader's election. A lost revocation precedes the election, and an unconfirmed leader commits none.

Rejected: an authority that reads the revocations continuously. It misses those during its own outage or partition.

## Cost

A node that is reinstalled while the controllers await confirmation needs a new token. The refusal says so.

## Test

`tests/bugs/access/rolled_back_controllers_accept_revoked_token.py`, also with `--node`. Both failed before their fix.
`reinstalled_nodes_cannot_enroll.py` used the token of the first installation, and now creates one.
