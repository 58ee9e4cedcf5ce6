# Silent gateway loses its reservations

Found by an independent model-run test of the core; 965defd has the same cause.

## Symptom

A gateway was cut off for 10 s with a write of 4 MiB, while another volume took the last space. Half of the write was applied, and it got `EIO`.

## Cause

Nodes take back credits after 2 s and staged blocks after 10 s, but a gateway that has sent an accept can no longer refuse the write. Its retry had only the recovery reserve.

## Fix

A node keeps the slots that it has taken from a silent client from new blocks and relocations, as far as they exceed the reserve for admitted writes.
A connection that ends before any reservation is overdue, as at a process's exit, leaves none.

The first version reported them as held by other writes. The other volume then waited 60 s for its `ENOSPC`; it now waits 20 s.

That version also kept them for only 65 s, which a paused gateway outlasts. We had argued that keeping them longer would leak them at every crash. An independent
model-run review refuted that. They now stay until the client [releases them](bug-expired-slots-refuse-new-blocks.md), or the catalog shows no volume that its session holds.

Another independent model-run test showed the same result with rows, while a member was down. The rows of expired reservations now stay in the grant of each absent member.
A running member can renew its grant, and keeping rows there too would let one dead gateway's large trim refuse all new keys.

[A node's restart](bug-restarted-nodes-lose-reservations.md) still loses the reservations, and the write then waits.

## Test

`tests/bugs/history/partitioned_gateway_write_half_applied.py`, `partial_writes::completes_admitted_write_after_*` and `keeps_expired_slots_until_their_client_is_fenced`.
With an added pause of 100 s, the script had 32 of 64 blocks written before the change, and all of them in three runs after it.

## Cost

On a nearly full node below about 1.6 GiB, or with a member down, a silent gateway's reservations can cause `ENOSPC` until it returns, or its volumes are opened elsewhere or detached.
Each write carries about 12 more bytes.
