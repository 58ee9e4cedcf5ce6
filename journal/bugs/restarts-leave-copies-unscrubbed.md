# Restarts leave copies unscrubbed

Found by an independent model-run test.

## Symptom

With five restarts per `scrub_interval`, up to 425 of 768 damaged copies were unverified after 1.4 intervals.

## Cause

The scrub began at a random group after each start.

## Fix

The journal holds its cursor, which is updated about 1,024 times per pass. That alone left 29 copies in one of two runs, because each
restart also lost the time since the last tick. A start now makes one tick's entries due in addition.

## Test

`scrubs_every_copy_within_one_interval_despite_restarts` in `crates/qblock-sim/tests/node/repair.rs`;
`tests/bugs/pressure/restarts_leave_copies_unscrubbed.py`.

## Cost

A journal record per update of the cursor.
