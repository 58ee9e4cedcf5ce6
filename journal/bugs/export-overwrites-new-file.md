# Export overwrites new file

Found by an independent model-run test of 965defd.

## Symptom

An export without `--force` overwrites a file that appeared while it ran.

## State

Fixed. Without `--force`, an export never renames over a nonempty file. The cost is not measured, and no independent test has examined the fix.

## Test

`tests/bugs/backup/export_overwrites_new_file.py`.
