# Queued writes survive revert

Found by an independent model-run test of 965defd.

## Symptom

`volume unlock` applied a dead guest's queued writes to a reverted or detached volume, without any fault.

## Cause

The first refused write made the unlock apply to all handles. A request read that state when it ran, so it also applied to those that were already queued.

## Fix

A request reads that state once, in its [stamp](paused-gateway-replays-writes.md). The first version stamped at submission, which missed three waits:
in the socket under backpressure, for an earlier connection's writes, and for a block during the lock. The NBD server now stamps at decoding, and gives unread input the
stamp from the start of the backpressure. A lookup that finds the lock refuses every earlier stamp.

## Cost

A connection under backpressure takes a second file descriptor, to see its hangup.

## Test

`tests/bugs/clients/queued_writes_survive_revert.py`, also with `--detach`; `fencing::refuses_writes_that_were_queued_before_unlock`,
`fencing::refuses_write_that_arrives_during_lock_and_starts_after_unlock` and `stamps_writes_before_they_wait_in_socket_or_for_earlier_connection`.
