# A leader that accepts no connection can keep leading

Open. Found by an independent model-run test of the [hand-over](../controller-elections.md). The causes are from reading, and no fix has been tried.

| Condition | Cause | Proposal | Expected failure, in `tests/bugs/controllers` |
| --- | --- | --- | --- |
| The followers need 600 ms per sync. All 15 hand-overs of three runs failed | openraft's transfer expires within 1 s, before the successor's vote is durable, and the former leader wins again | It requests no pre-vote for some time after a transfer | `handover_to_slow_follower.py` |
| A firewall admits only the leader's host, where `status` runs every 2 s | Any accepted connection skips the check | Count only the connections of other controllers | `local_client_prevents_handover.py` |
