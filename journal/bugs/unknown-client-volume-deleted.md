# A volume is deleted under a client that the controllers do not know

Found while fixing [the deletion of open volumes](paused-rust-client-volume-deleted.md).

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
and then every second (`announcement.rs`). A node keeps that in memory. An unforced deletion, revert or rename asks those members first.

A deletion, revert or rename also waits for every gateway that was shut down and not removed.

At first an announcement ended with its connection, which a partition also ends. If the controllers can lack the record, it now ends only on evidence: its withdrawal,
a Rust client's own close of the connection, its gateway's entry in the [gateway table](rebuild-forgets-unwritten-guest.md), a revocation, or `volume unlock`.

| Rejected fix | Reason |
| --- | --- |
| Refuse an open without the controllers | It breaks promise 3 |
| A durable record on the nodes | A full disk must accept it, and a client that dies would never end it |

## Cost

These commands fetch the catalog and ask three nodes. A silent member delays them, and an open without the controllers, by 0.5 s.
While any gateway is stopped, every deletion, revert and rename needs `--force`. A rename got that option for this purpose, and skips nothing else with it.

## What remains

The command misses a client if none of the three nodes has both received its announcement since its own start and replies to the command, or if the open follows its query. Requiring that group for
an open would break promise 3 for the other groups. It affects a Rust client, and a gateway that has never reached these controllers.

## Test

`tests/bugs/clients/unknown_gateway_volume_deleted.py`, and `refuses_deletion_revert_and_rename_while_only_nodes_know_client` in `crates/qblock-sim/tests/client/open_volumes.rs`.
The script also runs with `--kill` and `--kill --rename`.
`tests/bugs/clients/unknown_rust_client_volume_deleted.py` partitions a Rust client, and `keeps_announcement_of_unknown_gateway_after_its_kill_until_unlock` kills a gateway.
With `--restart-nodes`, that script checks that the missed client gets only errors.

## Review

An independent model-run review refuted the argument for a rename: it could wait for stopped gateways as a deletion does, with `gateway remove` as the override,
which costs only that command's availability. For a client that the controllers have never seen, the durable record on the nodes was rejected for its cost, not shown
to be impossible. The first was built, and of the second a record in memory. A durable one would still miss a client that reaches none of the three nodes.

An independent model-run review of the later additions found that the last sentence above does not cover the expected failure, `--restart-nodes`, which a durable record
would fix. Nor does it exclude a complete fix: a client could announce itself to each group before it first reads there, and an unforced command could ask a majority of
each of the volume's groups. That costs a sync for such a read, and the command's availability.

A third independent model-run review asked what the miss can cause. A first write needs the leader, which then knows the client, so a missed client has no acknowledged write. After a deletion its requests fail, and a
gateway refuses the reused name (W4). After a rename, it reads the same volume. After a revert it read the reverted content beside its cache, which was a wrong answer; those reads now fail (W3), also after its gateway's restarts.
What remains is an error after a deletion that the operator has ordered, with no lost write and no wrong answer.

No rule removes that error entirely. Promise 3 has two members serve a read without a controller, also if their disks accept no write. After their restart, the cluster is in the same state with and without that client, so only refusing
every unforced command after every restart would be safe. A durable announcement in each group that is read would narrow the miss to such disks. It is not built: it costs a sync before those reads, and a majority of every group for each command.
The case is a condition in `docs/guarantees.md`. `gives_only_errors_to_unknown_guest_after_unforced_revert_or_deletion` and the script with `--restart-nodes` test what holds.
