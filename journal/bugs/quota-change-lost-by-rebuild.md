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

That failed if the node lost its disk together with the controllers. The configured quota is now also in the node's map entry, which every node stores, at up to 11 bytes
for each node. An entry of an earlier release lacked it, so a registration took the lower of the two quotas, which undid a raise by `node set-quota`.
The upgrade's first command now adds it to every entry. The lower quota remains the choice only if the controllers are lost before that
command, because no remaining disk then has the configured value.

## Test

`tests/bugs/recovery/quota_change_lost_by_rebuild.py`, which failed before the fix.
With `--erased`, it failed before the second fix.
`tests/bugs/recovery/rebuild_undoes_quota_raise.py` failed before the third fix.
