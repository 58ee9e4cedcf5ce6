# A gateway without a leader kept its snapshot cache across a group rebuild

Found by an independent model-run test of the [cache's fix](bug-group-rebuild-keeps-cached-snapshot.md).

## Symptom and cause

A cache hit contacts no node, so only the leader's replies brought the group's new epoch. Without them, 64 of 64 blocks kept their lost version.

## Fix

A hit needs a leader's reply from the last 3 s. Otherwise the members confirm the record.
Cost: without a leader, a cached snapshot block needs its group's majority and one round trip.

By the code, a gateway can still serve the lost version for up to 3 s after the rebuild starts.

## Test

`tests/bugs/clients/isolated_gateway_keeps_cached_snapshot.py`, which failed before the fix.
