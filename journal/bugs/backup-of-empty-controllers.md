# Backup of empty controllers

Found by an independent model-run test of 965defd.

## Symptom

`controller backup` replaces a good backup with an empty one.

## State

Fixed. `controller backup` refuses a state without a cluster map. The cost is not measured, and no independent test has examined the fix.

## Test

`tests/bugs/recovery/backup_of_empty_controllers.py`.
