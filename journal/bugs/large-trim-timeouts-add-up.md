# Large trim timeouts add up

Found by an independent model-run test after 965defd.

## Symptom

With two nodes down, four disjoint trims of 64 MiB get `EIO` after 60, 120, 180 and 240 s.

## Cause

A discard above 32 MiB waits for all earlier requests of its volume, and its listing then starts a timeout of its own.

## Fix

While such a discard waits, it lists its range every 5 s, and fails if that listing does. Its timeout therefore runs beside those of the earlier requests.
A plain deadline from the request's arrival would turn a long wait behind throttled writes into `EIO`.

## Test

`tests/bugs/history/large_trim_timeouts_add_up.py`, and `outages::fails_queued_large_discards_after_one_timeout`.

## Cost

One listing per 5 s of waiting. The error comes after 65 s. A large discard on available groups still waits for the earlier requests.
