# Status hides unavailable groups

Found by an independent model-run test of 965defd.

## Symptom

`status` says `ok` or `degraded` while groups have no majority, and `ok` while copies are missing.

## Causes and fixes

- A running node counted as a member although it had lost its incarnation. Its report now names the incarnation.
- A new leader has no reports, and such nodes were shown as running with zeros. They are now asked directly, and count as down
  without an answer.
- Heartbeats are outgoing, and say nothing about a node's address. Each node now reports the partners to which it has failed to
  connect for 8 s. A node that most running partners report counts as down in `status`. The first attempt watched only the
  existing connections, and the script still failed: the partners had reconnected to the old address before the map changed.
  A changed address is therefore probed with a new connection.
- Health was `ok` between a restart and the first digest comparison. It is now `degraded` until that has ended.

Cost: health stays `degraded` for a few seconds longer after each restart of a node.

## Test

`tests/bugs/recovery/status_hides_unavailable_groups.py`, `tests/bugs/access/status_ok_with_unreachable_nodes.py`, `tests/bugs/recovery/status_ok_before_repair.py`.
