# Revocation, enrollment and renewal

All choices here rest on reasoning and on functional tests; nothing was timed.

## What to revoke

The router had a revocation hook that no service used, so a removed node could empty its disk and register again.

| Option | Objection |
| --- | --- |
| Serial numbers, as in a CRL | Certificates are issued offline and renewed, so nobody knows all serials of a process |
| Name and issue time | A fast clock on the issuing machine leaves a certificate valid after its revocation |
| **Role and name, for good** | A name cannot be reused |

The set only grows, so it merges by union like the deleted volumes, reaches every node with the cluster state,
and survives a controller rebuild without further code. The cost is small, because replacing a disk or
reinstalling a host needs no removal. Since revocation cannot be undone, a current node or controller can be
revoked only through its `remove` command, which has the safety checks.

## Who signs

Signing on the controllers would need no further process, but each would hold the authority's key, and revoking
a controller would mean nothing. A separate service keeps the key on one machine. It need not be highly
available, because renewal starts half a year before expiry.

A token is itself a short-lived certificate with a role that no node or controller serves. A shared secret would
be shorter, but would need a listener without client authentication, a secret store and a way to pin the server.
Expiry and revocation come with the certificate.

## Entries pushed by gateways

Any process could push any entry to a node, so one message from a gateway could free all snapshots or groups.

| Option | Objection |
| --- | --- |
| Controllers sign entries | Members, not controllers, author the entry that ends a change; 65,536 signatures per map |
| Accept nothing from gateways | A volume attached just before the controllers fail could not be written |
| **Accept what permits no drop; confirm the rest** | An entry of the second kind that only a gateway knows stalls that gateway until a controller returns |

The first draft asked only the group's members for confirmation. A new gateway merges the state of all nodes,
so with the controllers down any node can be the only source, and the search now continues through all of them.

That stall broke promise 3, and [signed updates](signed-entries.md) have replaced the confirmation.

This does not contain a hostile gateway. As a Paxos proposer it can overwrite any block, and an entry with a
huge revision still masks later ones. Containing it would need per-volume capabilities and resolution on nodes.

## Following replaced controllers

The list of controllers could have been part of the cluster state. After a total loss, however, the nodes' old
copy would overwrite the addresses that the operator had just typed. Only the leader's reply to a periodic report
therefore updates `cluster.toml`. We guessed that nobody replaces all controllers between two reports; the first
test did it in five seconds and stranded every node. `controller remove` now waits for one report interval.
