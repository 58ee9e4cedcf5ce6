# A killed remote reader makes a reused name unreadable

Found by an independent model-run test of the fixes for stale guests.

## Symptom and cause

A regression of the [fix for reset guests](reset-guest-reads-replaced-volume.md). A reset leaves a [record of a lost client](../lost-clients.md), which a reader cannot end.
After a backup is killed, every later snapshot of that name gives `EIO` to its address, until `volume unlock`.

## Why no fix exists without a wrong read

Take two histories. In one, a backup is killed with an unread reply, and the next backup starts after the snapshot was replaced. In the other, a firewall resets a QEMU reader,
which reconnects after the replacement. The gateway receives a reset, and later a handshake and a read from the same address, in both. QEMU sends the same handshake when it
reconnects, and echoes nothing of the earlier one. No time limit separates them, because it retries for ever. Serving the read gives the second client a mixture of two snapshots
without an error, so both are refused.

A protocol error makes QEMU give up, but the gateway cannot know which connection is the old client's.

An unlock now also applies if it precedes the new snapshot. One unlock ends the record for good.

## Test

`tests/bugs/clients/reset_connection_locks_reused_name.py`, an expected failure.

## Review

An independent model-run review upheld the argument for a killed QEMU. It fails for the expected failure, whose libnbd client asks for no metadata context.
`Session::may_reconnect` already recognizes such a handshake as not QEMU's, but only after a close. Using it after a reset too would admit the next backup, and expose
only other clients that reconnect by themselves.
