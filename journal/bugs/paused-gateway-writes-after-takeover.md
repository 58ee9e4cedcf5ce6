# A paused gateway writes after a takeover

[The review of late writes](../review-of-late-writes.md) has the present state and tests.

Found by an independent model-run test of the core. 0.2.0 has it too.

## Symptom and cause

A gateway was paused with waiting writes, another took the volume, and the first resumed at once. 39 to 41 of 44 such writes applied, and some were acknowledged.
Blocks that the new writer had read or written did not change.

A write's [stamp](paused-gateway-replays-writes.md) is compared with the cached catalog. A takeover does not wait until every group has stored its epoch, so members that lag accept the old one.

## Partial fix

After a pause of over 1 s, a holder fetches the leader's state before its next write. Cost: one round trip, or 1 s without a leader.

## What remains

The writes still apply if that gateway reaches no leader within 1 s, or had already sent them, and two members have missed the takeover. Those three processes then have the state of
an outage of the controllers, in which an attached volume must keep working. Only a takeover that waits for a majority of every group could prevent it, and one
unavailable group would then block the failover of every volume. That was not built.

## Test

`pauses::refuses_writes_that_have_waited_through_pause_and_takeover` in the simulator, which failed before. `*_without_reaching_leader` is the expected failure.

## Review

An independent model-run review upheld the argument for two members that neither the controllers nor the new holder can reach. In the expected failure, the new holder
reaches them all. It could push its epoch to the volume's groups before its first write, and wait for a limited time, so that an unavailable group would delay a failover
and not block it.
