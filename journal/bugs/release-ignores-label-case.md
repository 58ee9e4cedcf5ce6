# Release ignores label case

Found by an independent model-run test of 965defd.

## Symptom

`maintenance release` keeps a hold spelled in another case.

## Cause and fix

A hold is stored under its spelling. The command now releases every hold whose label matches in any case. Changing the stored
command instead would have changed the effect of old Raft log entries.

## Cost

None.

## Test

`tests/bugs/recovery/release_ignores_label_case.py`.
