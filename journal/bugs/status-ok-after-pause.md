# Status is ok after a pause

Found by an independent model-run test of the operator's tools.

## Symptom and cause

A paused node missed writes, its partners restarted and lost their hints, and it resumed. Health was `ok` for up to 6 s with 256
under-replicated blocks. A node reported that it may have missed writes only after a start.

## Fix

A node that finds itself not up in the map reports the same at once, and compares all its groups as it does after a start.

Cost: one digest comparison per absence, during which health stays `degraded`. An absence below 5 s is not in the map, so the periodic comparison finds its writes.

## Groups without entries

The script still failed in 7 of 8 runs on a saturated machine. Polling `status` showed the flag ending with `compared_digest_count=0`: the node compared only
the groups in which it had an entry, and the missed writes were their first. It passed only if a partner's comparison arrived in time.
After a start or an absence, the node now compares every group of which it is a member, at the cost of one digest per empty group and partner.

## Failed comparisons

A round also cleared the flag if its comparison, listing or fetch had failed, which the simulator reproduced. The flag now stays until, in one round,
each group has been compared with one partner. That is enough, because a missed write is on both. A failed round is repeated after 1 s, doubling up to the usual interval.

Cost: health stays `degraded`, and `maintenance check` refuses to stop a partner, while a returned node reaches no partner of some group, or differs from
partners while one side reclaims a deleted volume.

## Test

`tests/bugs/recovery/status_ok_after_pause.py`; `repair::finds_missed_writes_of_empty_group_without_hints_or_partner_comparisons` and
`repair::reports_missed_writes_until_comparison_and_its_repair_succeed` in the simulator.
