# Lasting reservations

## Problem

Promise 4 forbids a half-applied write. A gateway cannot refuse a write once it has sent one accept, so the other blocks' reservations must hold until it has finished.
They ended in three ways that showed nothing about the gateway: [a timeout of 65 s](bugs/silent-gateway-loses-reservations.md), [a node's restart](bugs/restarted-nodes-lose-reservations.md),
and the end of a connection whose reservations were younger than 5 s. If the cluster then filled, the write waited, and readers saw a part of it. Two simulator tests showed that as expected failures.

## Options

A node cannot tell a paused gateway from a dead one. So it either keeps space for a dead gateway, or takes it from a paused one.

| Option (reasoning, except for the last) | Verdict |
| --- | --- |
| At the timeout, have the leader fence the gateway | The paused write gets `EIO` and stays half applied, which is worse than the wait |
| Limit all reservations to the 2% that only admitted writes may use | A node below 1.6 GiB could take no write of 32 MiB, and repeated losses add up |
| Persist every block before the first vote | A second sync for every write, because the cluster can fill during the pause |
| After a start, keep space for every holder in the catalog | A holder that never wrote to the node never releases it |
| Journal every reservation | A sync for each staged write |
| End a reservation only on evidence, and journal a bound while the 2% do not cover it | Built |

## The rule

- A retention ends when its client releases it, or when each attach epoch that the client held at its start has ended. It used to end when the session held no volume.
  That is too late without a timeout: a reloaded gateway keeps its session, and never releases the connections of its previous executable.
- The end of a connection retains all that it held. A firewall's reset looks like an exit.
- A live client learns of an expiry from its next reply. If it has released nothing after 60 s, the node closes the connection, which also makes an idle client release it.
- While the node's reservations exceed the space for admitted writes, it journals a power of two above each connection's slots before it replies. A start retains these bounds.
  They include the accepts that are not yet durable, because a gateway can stage further blocks while the disk stalls.

## Cost

A node of 4 TB has 80 GB for admitted writes, so it journals no bound and withholds nothing. On a node of 256 MiB that space is about 47 slots, and a connection's first staged write after
10 s without one waits for a sync. That was not measured.

An independent model-run test had reported the opposite fault: with three gateways without power, nodes of 96 MiB refused new blocks at 55 of 84 MiB. That is so again until their volumes are
opened or detached, but `status` now names the gateway and a volume. An early `ENOSPC` breaks no promise.

Three simulator tests had used the timeout to reach their state, and now send the release themselves.

## What remains

The slots are kept from new blocks, not set aside. A quota that is lowered below the stored data takes them, as `completes_admitted_write_after_quotas_were_lowered` shows.
By reading, so does a filesystem that other programs fill, and a group that moves takes no reservation along. Rows are journaled only with a bound or a retention, so a restart can also lose those of a third member that is down.
