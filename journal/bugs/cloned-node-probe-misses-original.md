# Cloned node probe misses original

Found by an independent model-run test of the operator's tools.

## Symptom

A copy of a running node's machine that resolves its host name to itself, or has no network at first, passes the duplicate probe.
The two then retire each other.

## Cause

The only check was a probe by the copy itself, which depends on the copy's name resolution and network at that moment.

## Fix

The leader remembers which process sends each node's heartbeats. It delays a heartbeat or registration of another process while
the first has an open connection and was heard within 2.5 s, and refuses it once the first has sent three more heartbeats. A new
leader delays the registration of a node that is up until it has listened for that long.

Cost: after a crash that closes no connection, a node's first heartbeat can wait 2.5 s.

A copy that starts while the leader cannot hear the original is indistinguishable from a moved disk, and succeeds it.

At first a new leader accepted whichever process sent the first heartbeat. It now also delays a process whose start no committed witness records.
After a restart of the whole cluster, that delays the nodes' first heartbeats by up to 2.5 s.

## Test

`tests/bugs/access/cloned_node_probe_misses_original.py`, and `refuses_cloned_node_whose_heartbeat_reaches_new_leader_first`, which failed before the second change.
