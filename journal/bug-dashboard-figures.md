# Dashboard figures

Found by an independent model-run test of 965defd.

## Symptom

Growth, time until full, volume sizes and repair time can be wrong or outdated; pools vanish without a leader.

## State

Open. No fix has been attempted.

## Test

None yet.
