# A slow gateway disk delays writes

Found by an independent model-run test of the data path. It is a regression of the [witness table](restored-node-votes-despite-gateway.md), and partly open.

## Symptom and cause

With one node down, each write to its groups waits for a sync of the gateway's table. With syncs of 1 s, the median write went from 2 ms to 1.0 s.
With syncs of 3 s, the 2 s timeout recurred for every sync, because each one that returned ended the stall.

## Partial fix

The table's thread repeats a sync that took over 2 s, and only a faster one ends the stall. Cost: the table gets no later position until then.

## A second destination

Syncs below 2 s still delayed writes. The positions now also go to the [controllers](restored-node-votes-despite-gateway.md#the-controllers-witness-tables),
whose record suffices once the local disk has been slow for 1 s. With syncs of 0.7 s, 1 of 20 writes waited.

Cost: until such a slow sync ends, only the controllers witness the write.

## What remains

Without a majority of the controllers, the table is the only third record, so writes wait for it. Skipping it would let a restored node lose them.

## Test

`tests/bugs/history/slow_gateway_disk_delays_writes.py`, also with `--stalled`; both failed before. `--without-controllers` is an expected failure.

## Review

An independent model-run review agreed for three nodes. In a larger cluster, a node outside the group could store the positions, so a fix seems possible there.

## Later

[Certificates](../certificates.md) removed the table. No write uses the disk of a gateway or controller.
