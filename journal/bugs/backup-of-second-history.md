# Backup of a second history

Found by an independent model-run test of the operator's tools. 965defd has it too.

## Symptom and cause

Empty controllers and empty nodes formed a second history, and a scheduled `controller backup` replaced the good file with
one without volumes. The command checked only that a map exists.

## Fix

It does not replace a backup of this cluster that has volumes with a state that has none, another history or a lower revision.
After a deliberate return to an earlier state, the operator chooses another file.

## Cost

Each backup first reads the file that it would replace.

## Test

`tests/bugs/recovery/backup_of_second_history.py`.
