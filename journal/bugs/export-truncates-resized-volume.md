# Export truncates resized volume

Found by an independent model-run test of 965defd.

## Symptom

An export has the size from before a resize and the content from after it.

## State

Fixed. An export takes its size and attach epoch from one catalog entry, and fails if the size has changed. The cost is not measured, and no independent test has examined the fix.

## Test

`tests/bugs/backup/export_truncates_resized_volume.py`.
