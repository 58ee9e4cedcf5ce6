# Unbounded revisions

Found by a model-run review of the journal of 965defd.

## Symptom

A gateway's invented revision stops the controllers; a rebuild assumes fewer than 65,536 unknown identifiers.

## State

Open. No fix has been attempted.

## Test

None yet.
