# Accept refused for space

Found by a model-run review of the journal of 965defd.

## Symptom

Without a fault, a member refuses an accept for lack of space, and the write is indeterminate.

## State

Open. No fix has been attempted.

## Test

None yet.
