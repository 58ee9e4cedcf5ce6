# Resolution needs the node's advertised address

Found by an independent model-run review of [adoption](bug-restored-node-votes-despite-gateway.md). Open, and confirmed by reading only.

## Cause

A resolving node awaits its own promise, and requests it at its advertised address. A node that reaches that address neither directly
nor through a relay cannot resolve its own pending records. A gateway's read still resolves them.

## Attempt

`connect_node` used the listener's address in place of the node's own advertised one. That passed the membership tests and 3,000
schedules, but is left out because no test shows its effect. A script paused both partners during a write and killed the gateway.
Its control saw no resolution either, probably because the write was only staged.
