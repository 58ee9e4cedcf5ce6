# Maintenance check ignores down node

Found by an independent model-run test of 965defd.

## Symptom

`maintenance check` approves a stop although another member is cut off, has a hung disk, or loses large packets.

## Cause

The check counted every node that answered one small request from the admin machine.

## Fix

A node counts only if it is also up in the map, and answers `ProbeNode`: 16 KiB in each direction, after a durable write. An
idle node also writes to its log every 10 s, so that the watchdog notices a hung disk. The simulator leaves that write out.

Cost: one small write for each idle node every 10 s.

## A node that loses large packets

`status` still showed such a node as `up`. It is now `down` once the [link probes](maintenance-check-ignores-links.md) of most
controllers and gateways have failed for 10 s.

It sends heartbeats, so it was still never replaced. The leader now declares it dead once that condition has lasted for the grace period, and keeps assigning probes of it, so
that it is up again when they succeed. Without a running gateway there is no such verdict. A new leader counts the node as up, and starts the period again.
The script now also requires that its groups have moved, which failed before this change.

An independent model-run test of that showed a node whose heartbeat replies were large too. It alternated between up and down, and each down period ended its probes.
A node is now probed for 60 s after each return, whatever its liveness (`tests/bugs/history/unreachable_node_is_never_replaced.py`).

Padded heartbeats were considered: they stall the connection, whose successor passes small messages again, so the node would alternate between up and down.

## Test

`tests/bugs/recovery/maintenance_check_ignores_down_node.py`, `tests/bugs/recovery/maintenance_check_ignores_idle_hung_disk.py`, `tests/bugs/reports/mtu_black_hole_node_stays_up.py`.
