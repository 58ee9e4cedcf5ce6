# The kernel's client reconnects after its replacement

Found by an independent model-run [review](../rank-1-review.md#clients-other-than-qemu) of a documented condition. Fixed.

## Symptom

A proxy closes the connection of `nbd-client -persist`, which ends its claim. It reconnects after a replacement has written on another gateway, and overwrites that data.

## Cause

Only QEMU's handshake made such a close a lost client, because fio and nbdfuse always end that way.

## Fix

Those negotiate structured replies, and `nbd-client` does not. A connection without them that ends without `NBD_CMD_DISC` has now lost its client (W2). The next write on that gateway clears the loss,
so a client that reconnects in time needs no unlock.

## Test

`tests/bugs/clients/stale_writer_equals_rightful_one.py --reconnect --kernel` and `loses_client_that_closes_without_disconnect_command_only_if_it_can_reconnect`.
Both imitate the client, because the test machines lack the `nbd` module.

## Cost

Any minimal client that omits `NBD_CMD_DISC` keeps its volume open, so an unforced deletion or revert needs `volume unlock`.
