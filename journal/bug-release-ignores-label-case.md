# Release ignores label case

Found by an independent model-run test of 965defd.

## Symptom

`maintenance release` keeps a hold spelled in another case; a hold ends early if the next leader's clock is ahead.

## Cause and fix

A hold is stored under its spelling. The command now releases every hold whose label matches in any case. Changing the stored
command instead would have changed the effect of old Raft log entries.

## What remains

A hold stores its end as the wall clock time of the leader that created it, and a later leader compares its own clock.

## Test

`tests/bugs/recovery/release_ignores_label_case.py`, `tests/bugs/access/hold_expires_with_clock.py`.
