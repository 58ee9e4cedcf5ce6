# Large trim timeouts add up

Found by an independent model-run test after 965defd.

## Symptom

With two nodes down, four disjoint trims of 64 MiB get `EIO` after 60, 120, 180 and 240 s.

## Cause

A discard above 32 MiB waits for all earlier requests of its volume, and its listing then starts a timeout of its own.

## State

Open. No fix was built. A deadline from the request's arrival would turn a long wait behind throttled writes into `EIO`, so the listing has to record
and use each group's outage, as reads and writes do.

## Test

`tests/bugs/history/large_trim_timeouts_add_up.py`, with two trims.
