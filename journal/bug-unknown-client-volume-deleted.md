# A volume is deleted under a client that the controllers do not know

Found while fixing [the deletion of open volumes](bug-paused-rust-client-volume-deleted.md).

## Symptom

A gateway is shut down, and starts again while it reaches the nodes but no controller. A guest connects and reads. `volume delete`
without `--force` then succeeds. By reading, the same holds for a revert, and for these clients:

- a Rust client that opens the volume without the controllers;
- a guest whose gateway restarts before it could report the open;
- after `controller rebuild`, a client without an attachment, until its gateway reports it again.

A rename did not wait for silent gateways at all, because it had no `--force`.

## Cause

An unforced command waits for the gateways that are expected to run. A shutdown removes a gateway from them, and a Rust client
is never among them.

## Fix

While the controllers may not know its open volumes, a client announces each to the three members of its first stripe's group: before the open returns,
and then every second (`announcement.rs`). A node keeps that in memory until the connection ends. An unforced deletion, revert or rename asks those members first.

An announcement ends with its gateway, so a deletion, revert or rename also waits for every gateway that was shut down and not removed.

| Rejected fix | Reason |
| --- | --- |
| Refuse an open without the controllers | It breaks promise 3 |
| A durable record on the nodes | A full disk must accept it, and a client that dies would never end it |

## Cost

These commands fetch the catalog and ask three nodes. A silent member delays them, and an open without the controllers, by 0.5 s.
While any gateway is stopped, every deletion, revert and rename needs `--force`. A rename got that option for this purpose, and skips nothing else with it.

## What remains

The command misses a client if none of the three nodes is connected to both, or if the open follows its query. Requiring that group for
an open would break promise 3 for the other groups. It affects a Rust client, and a gateway that has never reached these controllers.

## Test

`tests/bugs/clients/unknown_gateway_volume_deleted.py`, and `refuses_deletion_revert_and_rename_while_only_nodes_know_client` in `crates/qblock-sim/tests/client/open_volumes.rs`.
The script also runs with `--kill` and `--kill --rename`.
`tests/bugs/clients/unknown_rust_client_volume_deleted.py` is an expected failure for a deletion under a Rust client.

## Review

An independent model-run review refuted the argument for a rename: it could wait for stopped gateways as a deletion does, with `gateway remove` as the override,
which costs only that command's availability. For a client that the controllers have never seen, the durable record on the nodes was rejected for its cost, not shown
to be impossible. Only the first was built.
