# Resolution needs the node's advertised address

Found by an independent model-run review of [adoption](restored-node-votes-despite-gateway.md).

## Cause

A resolving node awaits its own promise, and requests it at its advertised address. A node that reaches that address neither directly
nor through a relay cannot resolve its own pending records. A gateway's read still resolves them.

## Fix

`connect_node` uses the listener's address in place of the node's own advertised one. It has no cost.

## Test

`tests/bugs/clients/resolution_needs_advertised_address.py`, which failed 4 of 4 runs before the fix. Two earlier scripts showed nothing.
One paused both partners, so the write was probably only staged. In the other, the killed gateway's sockets no longer matched the firewall
rule, and delivered the write to all members.
