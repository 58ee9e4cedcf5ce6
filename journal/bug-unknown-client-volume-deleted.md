# A volume is deleted under a client that the controllers do not know

Found while fixing [the deletion of open volumes](bug-paused-rust-client-volume-deleted.md).

## Symptom

A gateway is shut down, and starts again while it reaches the nodes but no controller. A guest connects and reads. `volume delete`
without `--force` then succeeds. By reading, the same holds for a revert, and for these clients:

- a Rust client that opens the volume without the controllers;
- a guest whose gateway restarts before it could report the open;
- after `controller rebuild`, a client without an attachment, until its gateway reports it again.

A rename does not wait for silent gateways at all, because it has no `--force`.

## Cause

An unforced command waits for the gateways that are expected to run. A shutdown removes a gateway from them, and a Rust client
is never among them.

## State

Open. To the controllers, a gateway that has started behind a partition equals one that is powered off.

| Rejected fix | Reason |
| --- | --- |
| Refuse an open without the controllers | It breaks promise 3 |
| Wait for every gateway that has ever run | Each powered-off workstation would make all deletions need `--force`. It also misses new gateways and Rust clients |
| Record each open on a majority of a group, and read that before the command | Not attempted. It needs a new durable record on the nodes, which a full disk must also accept |

## Test

`tests/bugs/clients/unknown_gateway_volume_deleted.py`, an expected failure.
