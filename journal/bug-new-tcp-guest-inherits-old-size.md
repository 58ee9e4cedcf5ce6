# A new TCP guest inherits an outdated size

Found by an independent model-run test of the control plane. This release introduced it.

## Symptom

A TCP guest connected without a leader, sent no request, and was killed with its gateway. After a resize, a new guest's reads got `EIO`.

## Cause

`add_client` takes any connection from that address for the reconnection, and restores the unconfirmed size.

## Still open

The gateway cannot tell the two apart, and without the check a reconnected copy would be truncated. No fix was tried, for lack of time.

## Test

`tests/bugs/clients/new_tcp_guest_inherits_old_size.py` is an expected failure.

## Review

An independent model-run review could not refute this for two clients with one address: NBD's handshake has no client identifier and no previous size.
Distinct TLS certificates would tell them apart.
