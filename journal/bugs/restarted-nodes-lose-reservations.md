# Restarted nodes lose reservations

Found by an independent model-run test of the core; 965defd has the same cause.

## Symptom

All nodes restarted under an admitted write of 4 MiB, and another gateway filled the cluster before the first one reconnected. Half of the write was applied, and it got `EIO`.

## Cause

Credits, staged blocks and [expired reservations](silent-gateway-loses-reservations.md) are only in memory.

## Fix

An admitted write that reaches a majority and lacks space has no timeout. It completes once space is freed, and ends earlier only if its connection closes or it is fenced.
The volume's later discards do not wait for it.

That left the wait itself, during which readers saw a part of the write. Nodes now [journal their reservations](../lasting-reservations.md).

## Test

`partial_writes::completes_admitted_write_after_all_nodes_have_restarted_and_filled` requires the whole write without a wait.

## Cost

A write that loses its space in another way has no reply for as long as the cluster stays full.
