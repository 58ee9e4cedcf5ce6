# Maintenance check ignores links

Found by an independent model-run test of the [stricter check](maintenance-check-ignores-down-node.md).

## Symptom

Health is `ok`, `maintenance check` approves a stop, and a write then gets `EIO` after 60 s:

- The leader is stopped while the two other controllers cannot reach each other. The write is the volume's first.
- A node is stopped while the writing gateway cannot reach another member.

## Cause

`fetch_controller_reports` has only the leader's and the admin machine's view of each voter. `probe_node_status` also has that of the
node's partners, but not that of the gateways.

## Fix

Every controller and gateway probes the nodes and controllers that the leader assigns to it: a new connection, and 16 KiB in each
direction within 5 s. The one result serves two readers.

- `maintenance check` has all of them probe all targets, and uses only probes that started after the command. The remaining
  controllers must be a majority that reach each other, and each gateway must reach them and a majority of every group.
  A gateway that has open volumes and does not report prevents every stop, because its links are unknown. At first it
  prevented only that of a node, and the random test saw its first write fail after an approved stop of a controller.
- In the background, each probes three targets every 4 s, and those that failed. `status`, and with it the metrics, is `degraded`
  and names a link that has failed for 10 s. By then a stopped target is down, and is no longer probed.

An independent test of this fix found three faults, each now with a case:

| Case | Fault | Fix |
| --- | --- | --- |
| `maintenance_check_ignores_silent_gateway.py` | A gateway that was restarted, or has an administrator's certificate, never counted as silent | Every gateway with an open record needs a current result |
| `maintenance_check_uses_outdated_probes.py` | A node could stop while the check waited for the probes | It checks the processes again afterwards |
| `status_unavailable_while_io_works.py` | The controllers' probes alone made a node count as down | That also needs most gateways |

Rejected: reporting the gateway's failed connections. That misses an idle gateway, and a link that loses only large packets.

## Cost

The check takes about 1 s longer, and up to about 12 s longer while a link drops packets. It opens a connection from every gateway
to every node, which was not measured at scale. The background probes take 24 KiB per second for each controller and gateway.
At first they ran twice a second, which took a sixth of a link of 2 Mbit/s and failed `slow_poll_keeps_session.py`.

`status` takes up to 1.3 s per node to notice a link, and starts again after a change of leader. The links of Rust
clients are not probed, and one with a gateway's certificate and an open volume prevents every stop.

## Test

`tests/bugs/history/maintenance_check_ignores_controller_link.py` and `maintenance_check_ignores_gateway_link.py`.
`approved_stops_fail_no_request.py` injects random faults and stops what the check approves; its first round gives `EIO` without the fix.
