# Slow dns blocks connections

Found by an independent model-run test of 965defd.

## Symptom

With the first name server down, or a name's first address filtered, no node can be reached.

## Cause

Each connection attempt looked its name up anew, within its own timeout, and tried the addresses one after the other without
a timeout for each. A lookup of 5 s or a silent first address thus used up every attempt.

## Fix

One lookup for each name runs on a thread of its own, and outlasts the attempt. An attempt waits 250 ms for it, and then uses the
previous result if there is one. Further addresses are tried at intervals of 250 ms. All connections share this code.

Cost: while DNS is slow, an attempt can use an outdated address, which the name check of the handshake refuses.

## Test

`tests/bugs/access/slow_dns_blocks_connections.py`, `tests/bugs/access/first_address_unreachable.py`.
