# A gateway without a leader kept its snapshot cache across a group rebuild

Found by an independent model-run test of the [cache's fix](group-rebuild-keeps-cached-snapshot.md).

## Symptom and cause

A cache hit contacts no node, so only the leader's replies brought the group's new epoch. Without them, 64 of 64 blocks kept their lost version.

## Fix

A hit needs a leader's reply from the last 3 s. Otherwise the members confirm the record.
Cost: without a leader, a cached snapshot block needs its group's majority and one round trip.

That left a window: a gateway that was cut off directly before the rebuild served 48 of 64 lost versions after it. The reply is now a lease.

- Its 3 s start at the previous reply, which precedes the poll, so a delayed reply does not extend them.
- A hit also needs a group that has not lost its majority in the gateway's map.
- If an affected volume has snapshots, `group rebuild` first waits 6 s: the lease, and the 3 s for which a deposed leader answers polls.

This assumes that the gateway's monotonic clock runs, as it does in a paused process. Confirming every hit would need no clock, but would send
each read of a golden image to its members.

A suspended machine stops that clock, so the lease now counts `CLOCK_BOOTTIME`, and the rebuild also waits for every gateway to confirm the lost groups ([losses](../losses.md)).

## Test

`tests/bugs/clients/isolated_gateway_keeps_cached_snapshot.py`, which failed before the fix. With the partition directly before the rebuild, it failed
before the lease and passed with it. CI covers that order with `fails_read_of_cached_snapshot_block_after_forced_rebuild_although_controllers_were_just_lost`.
