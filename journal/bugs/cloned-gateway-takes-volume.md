# Cloned gateway takes volume

Found by an independent model-run test of 965defd.

## Symptom

At a leader change, a second gateway of the same name overwrites a live holder's volume.

## Cause

A gateway replaces a disconnected session of its own name at once. A new leader counted a session that had not yet found it
as disconnected.

## Fix

The wait ends early only if this leader has seen the session's latest connection close. The reports of two gateways with
one name also no longer remove each other's open records.

## Test

`tests/bugs/access/cloned_gateway_takes_volume.py`, and `waits_for_holder_of_same_name_that_has_not_found_new_leader` in
`crates/qblock-controller/tests/controller/attachment.rs`.

## Cost

A gateway that restarts during a leader change waits up to 4 s for its first request.
