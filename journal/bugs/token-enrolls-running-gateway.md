# Token enrolls running gateway

Found by an independent model-run test of 965defd.

## Symptom

During a leader change, a token enrolls a running gateway's name.

## Cause

The authority relied on the process reports that the leader had received, and a new leader has none.

## Fix

Its list also has the gateways that the replicated state expects to run. One counts as running until the leader has listened
for 20 s without a report from it.

## Test

`tests/bugs/access/token_enrolls_running_gateway.py`, and `counts_expected_gateway_as_running_until_new_leader_has_listened` in
`crates/qblock-controller/tests/controller/attachment.rs`.

## Cost

The name of a crashed gateway cannot be enrolled for 20 s after a leader change.
