# A time in the future stops a schedule and its alert

Found by an independent model-run test of the reports.

## Symptom and cause

A schedule that was created while the controllers' clock was 30 days ahead took no snapshot after the correction, and its state was `ok`.
It waited for its creation time, and the ages were saturating differences, so a time in the future had an age of zero. A snapshot from the future likewise hid a stopped scheduler.

## Fix

A creation time in the future delays no snapshot. An age is the absolute difference, so a time in the future is as stale as one in the past, and a few seconds between two clocks still raise no alert.

## Tests

`delays_first_snapshot_after_creation_unless_that_is_in_future` in `qblock-protocol`, and `takes_no_time_in_future_for_recent` in `qblock-client`.
