# Status is ok after a pause

Found by an independent model-run test of the operator's tools.

## Symptom and cause

A paused node missed writes, its partners restarted and lost their hints, and it resumed. Health was `ok` for up to 6 s with 256
under-replicated blocks. A node reported that it may have missed writes only after a start.

## Fix

A node that finds itself not up in the map reports the same at once, and compares all its groups as it does after a start.

Cost: one digest comparison per absence, during which health stays `degraded`. An absence below 5 s is not in the map, so the periodic comparison finds its writes.

## Test

`tests/bugs/recovery/status_ok_after_pause.py`.
