# Stalls and resource limits

Found by a model-run review of the journal of 965defd.

## Symptom

Stalls of seconds with 1,000 nodes and on a large node; a request of 77 s; gateway memory and repair debt above their limits; two rare failures.

## State

Open. No fix has been attempted.

## Test

None yet.
