# A reload beside a paused node keeps that node's space

Found by an independent model-run test of the core. It is open, and no fix was attempted.

## Symptom

A gateway reloaded under write load while one node was paused for 3 s. After 80 s without load, new blocks got `ENOSPC` at 211 of 238 MiB, and `status` said that the node kept space for the gateway's unfinished writes.
That matters only where the credits, up to 32 MiB for each thread, exceed 2% of the quota.

## Cause

By reading, `add_slots` in `expired_slots.rs` binds a retention to the attach epochs that the session holds when the node notices the connection's end. By then these are the renewed ones, because the session ID
survives the reload, and the new executable never releases the old connections. A retention could be bound to the epochs that its connection has used.

## Test

`tests/bugs/open/reload_beside_silent_node_keeps_space.py` is an expected failure.
