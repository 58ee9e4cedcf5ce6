# Paused rust client volume deleted

Found by an independent model-run test of 965defd.

## Symptom

An open volume is deleted without `--force`: a paused Rust client, an open snapshot, or a gateway without controllers.

## Cause

The leader closed the records of any silent session that was no gateway. Handles of snapshots were not reported. A gateway
opens volumes without the controllers, and the leader took a missing record for a closed volume.

## Fix

- A Rust client's record ends when it reports the close, or when the leader has seen [its exit](one-way-partition-closes-rust-client.md) close its connection. A connection that
  timed out, or one to an earlier leader, is no evidence. A dropped `Client` sends a last report.
- Sessions report open snapshots. They prevent the volume's deletion, but not a revert or rename.
- An unforced deletion or revert starts a check that every expected gateway must confirm through its polls, after its open
  volumes are recorded. It fails after 4 s and names the others. Testing for silence alone misses a partition younger than 4 s.

A client of which the controllers know nothing [remains unprotected](unknown-client-volume-deleted.md).

## Test

`tests/bugs/clients/paused_rust_client_volume_deleted.py`, `tests/bugs/clients/open_volume_deleted.py`, and two tests
in `crates/qblock-sim/tests/client/open_volumes.rs`.

## Cost

A gateway that stopped without a shutdown makes every deletion and revert need `--force`, until it runs again or is removed.
Each such command wakes all polls once. Opening a snapshot commits a report. A Rust client that dies unobserved leaves its
volumes open until `volume unlock`.
