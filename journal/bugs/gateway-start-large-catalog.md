# Gateway start large catalog

Found by an independent model-run test of 965defd.

## Symptom

With a catalog of 15 MB, a restarted gateway with 8 threads on a link of 100 Mbit/s received 1 GB in 90 s, and served no volume.

## Cause

Each thread asked the leader, all controllers and three nodes for the whole state at once. Their timeouts ignored received bytes,
and discarded the partial replies.

## Fix

A connection knows when bytes of an incomplete reply last arrived. They count as progress for the calls of gateways, nodes, commands
and a rebuild. A thread starts no request for the state during such a transfer, and closes all but one of those that began together.

Pages were rejected: a prefix of the changes is not the state at any revision, and nodes drop copies on the evidence of a revision.

## Cost

Each thread still fetches its own copy, and two if a guest connects before the first bytes arrive. A lookup waits for a running
transfer, and for 5 s if that stops midway. Large requests, such as that of `controller restore`, still have 5 s to reach the leader.

## Test

`tests/bugs/transport/gateway_start_large_catalog.py`. All volumes are served after about 13 s and 160 MB, and with
`--no-controllers` after 11 s and 115 MB.
