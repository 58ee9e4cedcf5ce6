# A failover skips its new attachment

Found by an independent model-run test of the guests' failover. One variant is open.

## Symptom

As in [the failover to a retained attachment](bug-failover-to-retained-attachment.md), a stale guest overwrote its replacement's data.
Either a reader had kept the volume open on the replacement's gateway, or the leader failed between its open and its first write.

## Cause

Only the open of a closed volume required a new `Attach`, and a failed attempt was never repeated.
The reader also kept the gateway's record a transfer's source, whose `Attach` does not displace the destination.

## Fix

An open requires the `Attach` unless an open handle has written. An `Attach` that directly follows its session's own clean `Detach`
also displaces a silent destination. If the open or the write finds no leader, the client probes after each poll reply,
and the first write after a successful probe attaches.

## Cost

Two more round trips and a commit for the probe. If a new writer replaces all earlier ones on a transfer's source while the destination is silent, the transfer is cancelled.

## Still open

If all writes of the new guest precede the leader's return, nothing displaces the stale guest, and its waiting write overwrites them.
The same holds, by the code, while another connection that wrote before the migration stays open on the source.

Refusing writes without a leader would break the promise that I/O continues without the controllers. An `Attach` in the background would narrow the window,
but has no request stamp to keep it from replacing a later writer; it was not tried. Neither was an `Attach` after every open, which would drain a running guest's writes for each reader.

## Test

`tests/bugs/clients/failover_skips_new_attachment.py`, also with `--election`. With `--election --single-write` it is an expected failure.
