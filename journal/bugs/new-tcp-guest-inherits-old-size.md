# A new TCP guest inherits an outdated size

Found by an independent model-run test of the control plane. This release introduced it.

## Symptom

A TCP guest connected without a leader, sent no request, and was killed with its gateway. After a resize, a new guest's reads got `EIO`.

## Cause

`add_client` takes any connection from that address for the reconnection, and restores the unconfirmed size.

## Fix

Only a read or block status request that ends exactly at the outdated size fails. A truncated copy must send one. A request that ends above it shows that the client has
the new size, and ends the check. The client's file keeps the size until then.

## What remains, and why

A new guest's read that ends at the old size gets `EIO` until it has read beyond it. That read is byte for byte the last read of a reconnected copy, from the same address.
An independent model-run review confirmed that NBD's handshake has no client identifier and no previous size. Serving it would let that copy succeed truncated.

## Test

`tests/bugs/clients/new_tcp_guest_inherits_old_size.py`. `--old-end` is an expected failure.

## Review

An independent model-run review upheld the argument for the read that ends at the old size, if both clients have one address and one certificate.
