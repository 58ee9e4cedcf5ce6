# Release ignores label case

Found by an independent model-run test of 965defd.

## Symptom

`maintenance release` keeps a hold spelled in another case; a hold ends early if the next leader's clock is ahead.

## State

Open. No fix has been attempted.

## Test

`tests/bugs/recovery/release_ignores_label_case.py`, `tests/bugs/access/hold_expires_with_clock.py`.
