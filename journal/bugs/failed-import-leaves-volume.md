# An import whose creation no group stored left its volume

Found by an independent model-run test of the operator's tools.

## Symptom and cause

Without a majority in any group, `CreateVolume` commits and then fails with `ChangeNotStored`. The import returned before its cleanup.

## Fix

That error takes the same cleanup as every later one. It has no cost.

## Test

`tests/bugs/recovery/failed_import_leaves_volume.py`, which failed before the fix.
