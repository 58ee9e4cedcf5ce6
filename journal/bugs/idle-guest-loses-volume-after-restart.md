# An idle guest loses its volume after a gateway restart

Found by an independent model-run test of 9132ff4. 965defd has it too.

## Symptom

A guest has written, and is idle while its gateway restarts. A second guest on another gateway can then write to the volume. The
first guest gets `EPERM` when it reconnects.

## Cause

QEMU reconnects only for a request. Until then the restarted gateway has nothing open, and
[the writer's record alone refuses nothing](restart-releases-attachment.md).

## Fix

The gateway keeps a file for each connection to its Unix socket (`local_clients.rs`). After a restart it opens the volume for each client
that runs and still has its old socket, which sock_diag(7) shows. It closes that handle when the client reconnects or exits.

This also keeps another client's write through the restarted gateway from ending the idle guest's record, after which an unforced deletion succeeded.

| Rejected fix | Reason |
| --- | --- |
| Refuse other gateways while the writer's gateway runs and its record remains | A hypervisor that has rebooted would block the failover of all its guests |
| Keep the volume open while the client's process lives | It refuses a program that notices the restart and continues on another gateway |

The gateway cannot see the socket of a TCP client, or of one in another network or PID namespace. It [reports](../clients-of-ended-sessions.md) such a client as
unobservable until its address reconnects. The controllers then keep the record, and refuse other gateways while that one runs, until a transfer or an unlock.

A later independent model-run test deleted the volume of a QEMU that was waiting to reconnect, and so had no placeholder.
Another client's write now keeps the record of every client whose process runs, until it reconnects or exits.

## Cost

While a placeholder is the only handle, a refusal or hand-over takes 450 ms more. If an unobservable client ends without
reconnecting, a write through another gateway needs `volume unlock`.

## Limits

A second guest can take over, and the first one then gets `EPERM`, in three cases: the gateway cannot write its directory, another TCP client of the guest's
address has come and gone, or a QEMU on the Unix socket waits between two attempts to reconnect. If that TCP client has written, the volume also counts as closed.

## Test

`tests/bugs/clients/idle_guest_loses_volume_after_restart.py` and `other_client_closes_idle_guest.py`, also with `--tcp`, and `reconnecting_guest_volume_deleted.py`.

`tests/bugs/clients/unrecorded_idle_guest_loses_volume.py`, from an independent model-run test of failover, shows the full directory and is expected to fail.
`tests/bugs/clients/reconnecting_guest_loses_volume.py` is an expected failure for a QEMU that waits to reconnect.
