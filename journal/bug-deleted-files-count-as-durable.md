# Deleted files count as durable

Found by an independent model-run test of 965defd.

## Symptom

A node whose files were deleted keeps voting, so an acknowledged write has one durable copy.

## State

Open. No fix has been attempted.

## Test

`tests/bugs/reports/deleted_files_count_as_durable.py`.
