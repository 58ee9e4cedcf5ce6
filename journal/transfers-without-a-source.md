# Transfers without a source

libvirt 9.0 calls a hook only on a migration's destination, with the guest's definition and nothing about the source. Tests showed that the hook then
[migrated stale guests](bugs/hook-migrates-stale-guest.md) and [left transfers for second guests](bugs/unused-transfer-admits-second-guest.md). The rejected options below were reasoned about, not built.

## Which guest migrates?

| Option | Result |
| --- | --- |
| Let the destination write only once the presumed source has disconnected | Post-copy runs the destination beside a connected source, and the rightful guest can stop by chance |
| Refuse only beside a `displaced` or `locked` claim | Misses a second guest beside the writer, a source that continues, an unreported claim and every ID |
| Ask all gateways for connections of the ID | Needs no stored field, so it also works at cluster version 4. Misses a paused guest whose gateway has restarted |
| Record each requested transfer's source until its guest has ended | Closes that case. The session that had the connection, or the source's `release` call, is the evidence |
| Ask the nodes for announcements of unreported claims | An announcement can be lost, which is why W9 also asks every gateway |

Chosen: refuse unless only one gateway can have a guest, by claims, connections, recorded sources and W9's confirmation. An operator's `--from` replaces only that confirmation for the hook,
because a pending transfer does not tell which guest follows it.

An independent model-run test then migrated three stale guests that had no connection. Their sources were an operator's transfer and a withdrawn destination, which are now recorded too, and a
connection that `resize --reconnect` had closed, which now is no evidence (`tests/bugs/migration/hook_admits_disconnected_stale_guest.py`).

## When has the source's guest ended?

The absence of a connection was still taken as evidence in three ways: at an operator's transfer, at a withdrawal, and after a proxy or the reload of a TLS connection had closed it.
All three migrated a stale guest on real processes, by ID and by bare name ([bug](bugs/hook-migrates-disconnected-source.md)).

| Evidence | Result |
| --- | --- |
| Only the hook's `release` call or an unlock | Needs no message. Every migration without libvirt would need an unlock or `--from` |
| Also a connection that ends without losing its client, as in W2 | Chosen. A claim already ends in exactly that case. For an ID the gateway keeps a set, and reports it with its connections |
| Also a gateway process that has run since it got the ID, and has lost no client | It would spare the unlock after the move of a stopped guest. It needs the start of each process as a revision, and the replies of all its threads. Not built |

One guest uses an ID, so the orderly end of its newest connection also ends the loss of an older one. A bare name can be a tool's, so its loss stays.
A destination whose requested transfer the hook has not confirmed has had no process, and is not recorded.

## Does a guest follow the transfer?

| Option | Result |
| --- | --- |
| Expiry alone | `virsh start` can follow `virsh migrate --offline` within a second, and no timeout is that short |
| Expire whenever the destination has no connection | An incoming QEMU does not reconnect after its gateway's restart, so a long migration would lose its transfer. One observed connection therefore ends the expiry |
| Expire without a connection on the source | A guest can arrive and stop between two surveys |
| Request the transfer only at `start` | That call is the same for a boot and an incoming migration |
| Recognize the incoming guest by time or by libvirt's thread | A guess |
| A token in the incoming definition | Exact for a failed migration. An offline one keeps the token, but also stores it in `/etc/libvirt/qemu`, which a live one does only after the start |

Chosen: the token and the expiry. At first the expiry also ran after `start`. An independent model-run test delayed QEMU by 11 s: by bare name its handshake succeeded, and the guest arrived displaced.
`start` therefore confirms the transfer, because `release` follows it in every case but a crash. A file in the gateway's directory limits the check to starts that follow a request, so that a boot storm does not depend on the controllers.
