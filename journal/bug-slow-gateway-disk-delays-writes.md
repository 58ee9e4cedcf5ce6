# A slow gateway disk delays writes

Found by an independent model-run test of the data path. It is a regression of the [witness table](bug-restored-node-votes-despite-gateway.md), and partly open.

## Symptom and cause

With one node down, each write to its groups waits for a sync of the gateway's table. With syncs of 1 s, the median write went from 2 ms to 1.0 s.
With syncs of 3 s, the 2 s timeout recurred for every sync, because each one that returned ended the stall.

## Partial fix

The table's thread repeats a sync that took over 2 s, and only a faster one ends the stall. Cost: the table gets no later position until then.

## What remains

Syncs below 2 s still delay writes. No fix was built. A shorter timeout would acknowledge a write without its third durable record whenever the
system disk is busy, and a restored node could then lose that write. Storing the positions on another node or the controllers would avoid both, but needs a new protocol step.

## Test

`tests/bugs/history/slow_gateway_disk_delays_writes.py --stalled`, which failed before. Without the option it is an expected failure.
