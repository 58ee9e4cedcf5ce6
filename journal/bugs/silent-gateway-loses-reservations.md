# Silent gateway loses its reservations

Found by an independent model-run test of the core; 965defd has the same cause.

## Symptom

A gateway was cut off for 10 s with a write of 4 MiB, while another volume took the last space. Half of the write was applied, and it got `EIO`.

## Cause

Nodes take back credits after 2 s and staged blocks after 10 s, but a gateway that has sent an accept can no longer refuse the write. Its retry had only the recovery reserve.

## Fix

For 65 s, a node keeps the slots that it has taken from a silent client from new blocks and relocations, as far as they exceed the reserve for admitted writes.
A connection that ends before any reservation is overdue, as at a process's exit, leaves none.

The first version reported them as held by other writes. The other volume then waited 60 s for its `ENOSPC`; it now waits 20 s.

A paused gateway outlasts those 65 s. Its write therefore has no timeout while it [lacks only space](restarted-nodes-lose-reservations.md), and completes once space is freed.

Following an independent model-run review, we first kept the slots until the gateway was fenced. The paused gateway's write then completed at once. But an independent model-run
test cut the power of three gateways, whose volumes nobody opened again, and nodes of 96 MiB gave `ENOSPC` at 55 of 84 MiB for good. A node cannot tell a paused
machine from a dead one, so the timeout is back. A [release](expired-slots-refuse-new-blocks.md) or a fence only ends the retention earlier.

Another independent model-run test showed the same result with rows, while a member was down. The rows of expired reservations now stay in the grant of each absent member.
A running member can renew its grant, and keeping rows there too would let one dead gateway's large trim refuse all new keys.

The timeout was [removed again](../lasting-reservations.md), and `status` names the gateway instead.

## Test

`tests/bugs/history/partitioned_gateway_write_half_applied.py`, and `partial_writes::completes_admitted_write_after_*`.
For dead gateways, `names_dead_client_in_status_*`.

## Cost

On a nearly full node below about 1.6 GiB, or with a member down, a silent gateway's reservations can cause `ENOSPC`.
Each write carries about 12 more bytes.
