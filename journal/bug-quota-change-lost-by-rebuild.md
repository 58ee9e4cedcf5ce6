# A quota change is lost by a rebuild

Found by an independent model-run test of 4b6a304. 965defd has it too.

## Symptom

A `quota` that was lowered in a node's file while the controllers were lost was ignored for good: 109 MiB of files with a quota of 48 MiB.

## Cause

Only a change of the configured quota applies it, so that a restart does not undo `node set-quota`. Only the controllers knew the
previous value.

## Fix

The node journals the configured quota of its latest accepted heartbeat, and sends it along. Controllers without a previous value
compare with that one. Cost: up to 11 bytes in each heartbeat.

If the node loses its disk together with the controllers, no previous value exists, and the quota in the map stays. So it does if the
node's first request after the rebuild is for a new incarnation. `node set-quota` corrects it.

## Test

`tests/bugs/recovery/quota_change_lost_by_rebuild.py`, which failed before the fix.
With `--erased`, the script is an expected failure.
