# Expired slots refuse new blocks

Found by an independent model-run test of 1c94b33.

## Symptom

After three partitions of 8 s, nodes of 96 MiB gave `ENOSPC` at a fill of 70%, although the gateway's writes had completed. 965defd does not.

## Cause

The slots that [a silent gateway keeps](silent-gateway-loses-reservations.md) add up for each connection, and stay for 65 s after the write.

## Fix

Each write names its session and connection. When a connection ends, or a reply reports an expiry, the client waits for its running attempts and sends `ReleaseExpiredSlots`.
That can arrive before the node has noticed the end, so it also applies to the open connection.

## Test

`tests/bugs/history/expired_slots_refuse_new_blocks.py`, and `partial_writes::frees_expired_slots_*`.

## Cost

One call for each connection that ends after a write, repeated every second while its node is down.
