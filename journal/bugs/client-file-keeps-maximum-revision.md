# A guest that opened without a leader cancels its transfer after a gateway restart

Found by an independent model-run test of the clients. [An earlier fix](replacement-keeps-transfer.md) of this release introduced it.

## Symptom

A guest started without a leader. Its gateway restarted during a later migration, and the guest wrote on the source. The migrated guest then got `EPERM` for every write.

## Cause

The [first poll](leaderless-open-cancels-transfer.md) gave the handle its `open_revision`, but the client's file kept the maximum. The reconnected handle took
that value, and so counted as newer than the transfer.

## Fix

The gateway overwrites the maximum in place, within 100 ms after the handle has its revision. It does the same for the files of the earlier processes
from which that client has reconnected. The value is the leader's revision after the open, so no earlier transfer has a higher one.
If the gateway ends before that write, the maximum remains until the reconnection, which refuses a guest instead of admitting one.

## Test

`tests/bugs/clients/leaderless_guest_cancels_transfer.py`, also with `--twice`.
