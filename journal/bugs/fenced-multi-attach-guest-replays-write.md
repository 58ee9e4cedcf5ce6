# A fenced multi-attach guest resends its write

[The review of late writes](../review-of-late-writes.md) has the present state and tests.

Open. Found by an independent model-run test of the connectors.

## Symptom

The holder of a multi-attach volume was killed and fenced. After its restart, QEMU sent its waiting write, which overwrote a write that another gateway
had acknowledged meanwhile. The two overlap in time, so either order is linearizable, but a write that waits in a paused gateway fails.

## Cause

The write waits in QEMU, and reaches the new process after the fence. An attachment displaces nobody on a multi-attach volume.

## Options

Neither was implemented. NBD does not mark a resent request, so the gateway can refuse only more than that write:

- Displace the fenced session, as for other volumes. A gateway's crash would then give its guests `EPERM` until `volume unlock`, although they are legitimate writers.
- Fail the first writes after the reconnection. That gives errors for new writes, and misses a resend that is delayed.

## Test

`tests/bugs/clients/fenced_multi_attach_guest_replays_write.py`, expected to fail.
