# A leader that cannot serve keeps its term

Found by independent model-run tests.

## Symptom

No command succeeded until the leader was killed, in two cases:

- One of five controllers was down, and the leader reached only one of the other three, which reached each other.
- The leader accepted no new connection, because of a firewall or an expired certificate.

## Cause

Its heartbeats still renewed its followers' leases, so they voted for no other controller, and openraft's leader never steps down.

## Fix

A leader steps down after 2 s in which only a minority answers. It hands over if no follower can connect to it, which needs cluster version 5. See [the options](../controller-elections.md).

## Cost

An idle leader accepts one more connection every 4 s. A leader that kept one of four followers needs an election when the others return.

## Test

`elects_leader_while_former_one_reaches_only_one_of_four_followers`, `replaces_leader_that_accepts_no_new_connection` and `serves_commands_with_random_one_way_links_and_slow_disks` in the simulator,
and `cut_off_leader_prevents_election.py` and `unreachable_leader_keeps_its_term.py` in `tests/bugs/controllers`.
