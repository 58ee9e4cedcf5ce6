# Maintenance check ignores links

Found by an independent model-run test of the [stricter check](bug-maintenance-check-ignores-down-node.md).

## Symptom

Health is `ok`, `maintenance check` approves a stop, and a write then gets `EIO` after 60 s:

- The leader is stopped while the two other controllers cannot reach each other. The write is the volume's first.
- A node is stopped while the writing gateway cannot reach another member.

## Cause

`fetch_controller_reports` has only the leader's and the admin machine's view of each voter. `probe_node_status` also has that of the
node's partners, but not that of the gateways.

## State

Open.

## Suggested fix

Let each remaining voter probe the other remaining ones. Add the nodes that a gateway cannot reach to its report to the leader, and refuse the stop.

## Test

`tests/bugs/history/maintenance_check_ignores_controller_link.py` and `maintenance_check_ignores_gateway_link.py`, both expected failures.
