# `1M` is read as one minute

Found by an independent model-run test of the operator's procedures.

## Symptom and cause

`pool set --trash-retention 1M` printed "Changed pool", and the scheduler purged a deleted volume after a minute. `parse_duration` lowercased its input,
so that `10 S` works. In systemd and in the `humantime` crate, `M` is a month.

## Fix

The one parser of durations refuses the unit `M`. Reading it as a month was rejected, because a hold of `30M` has meant minutes so far.
`m` stays valid: it means minutes in both of those, and `config get` prints it. `pool set`, `schedule create` and `maintenance hold` print the value that they understood, with `min` for minutes.
Sizes have no such unit: `m` and `M` are both mebibytes, as in `qemu-img`.

## Test

`units::tests::rejects_unit_that_can_mean_months_or_minutes` in `qblock-console`.
