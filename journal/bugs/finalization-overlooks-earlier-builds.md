# The finalization overlooks or admits an earlier build

Found by an independent model-run test.

## Symptom

`upgrade finalize` succeeded beside an API server of the earlier release that shared its certificate's name with an upgraded one.
Directly after a finalization, the leader still served earlier builds, which decoded its state as empty.

## Cause

The leader kept one report for each name. A controller learned the active version only from the handshake of a node, never from its own state.
No connection was checked after its handshake.

## Fix

- The leader keeps the build of each connection that reports, and lists the oldest one of each name.
- A new leader has no record of API servers, schedulers or mirrors. It therefore finalizes only after it has listened for 8 s.
- A controller passes the version of its state to its network.
- A connection fails at the first message from a peer that lacks the active version.

## Cost

A finalization directly after an election waits up to 8 s. Each received message costs one comparison.

## Test

`tests/bugs/upgrade/finalize_overlooks_process_with_shared_name.py`, `rolling_upgrade.py`, and `fails_at_first_frame_after_version_that_peer_lacks`.
