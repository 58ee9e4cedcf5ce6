# Token enrolls running gateway

Found by an independent model-run test of 965defd.

## Symptom

During a leader change, a token enrolls a running gateway's name.

## State

Open. No fix has been attempted.

## Test

`tests/bugs/access/token_enrolls_running_gateway.py`.
