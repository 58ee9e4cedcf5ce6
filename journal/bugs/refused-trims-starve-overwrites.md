# Refused trims starve overwrites

Found by an independent model-run test of the core; 965defd has it too.

## Symptom

On a full cluster with a full record table, clones repeated refused trims. Another volume, whose snapshot was deleted, got `ENOSPC` for unaligned overwrites of 2 MiB.

## Cause

The trims' demand raised the grants until 32 rows were spare, and such a write has 33 new keys.

## Fix

A demand leaves 64 rows spare.

## Cost

Discards cannot use those 64 rows.

## Test

`layer_space::overwrites_unaligned_share_of_deleted_snapshot_while_refused_discards_demand_rows`.
