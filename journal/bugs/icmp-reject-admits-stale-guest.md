# An ICMP rejection admits a stale TCP guest

Found by an independent model-run test of the control plane. It is a remainder of [an earlier bug](tcp-guest-replays-write.md).

## Symptom

A firewall rejected the gateway's packets with ICMP port unreachable. After a failover, the old guest's resent write overwrote its replacement's.

## Cause

The kernel reported that timeout as `ECONNREFUSED`, which counted as a close.

## Fix

Every socket error except `EPIPE` and `ENOTCONN` counts like a timeout.

## Cost

After such an error, the volume counts as open, as after a timeout.

## Test

`tests/bugs/clients/icmp_reject_admits_stale_guest.py`.
