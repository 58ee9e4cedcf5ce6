# Exit on full filesystem

Found by a model-run review of the journal of 965defd.

## Symptom

A node exits on a full copy-on-write filesystem; a controller exits on a full one, and does not start with an unreadable database.

## State

Open. No fix has been attempted.

## Test

None yet.
