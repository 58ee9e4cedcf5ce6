# Restarted nodes lose reservations

Found by an independent model-run test of the core; 965defd has the same cause.

## Symptom

All nodes restarted under an admitted write of 4 MiB, and another gateway filled the cluster before the first one reconnected. Half of the write was applied, and it got `EIO`.

## Cause

Credits, staged blocks and [expired reservations](silent-gateway-loses-reservations.md) are only in memory.

## Fix

An admitted write that reaches a majority and lacks space has no timeout. It completes once space is freed, and ends earlier only if its connection closes or it is fenced.
The volume's later discards do not wait for it.

## What remains

The wait itself, during which readers can see a part of the write, and a snapshot of the volume fails. It needs more new blocks in flight than a node's reserve, about 2% of its quota.

| Option (reasoning) | Verdict |
| --- | --- |
| Journal each connection's largest reservation | Would work. Not built: after a power loss, the reservations of every dead gateway would stay until its volumes are opened again |
| After a start, keep the largest reservation for each holder in the catalog | A holder that never wrote to the node never releases it |

## Test

`partial_writes::completes_admitted_write_after_all_nodes_have_restarted_and_filled` requires the whole write, and is the expected failure for the wait. Without the fix it fails with the indeterminate error.

## Cost

Such a write has no reply for as long as the cluster stays full.
