# Invalid values exit with 1

Found by an independent model-run test of the operator's tools.

## Symptom and cause

`--size 129T`, `--duration 31d` and similar values gave exit status 1 instead of 2. Only the leader checks their range, and it
had one error for them and for refusals that depend on the cluster's state.

## Fix

The leader returns `InvalidValue` for a name, size, limit or duration that is invalid in every state, and the command exits with 2.

## Cost

A script that expected exit status 1 for these values now gets the documented 2.

## Test

`tests/bugs/recovery/invalid_values_exit_with_1.py`.
