# Quota below the catalog

A lead from a model-run reading of 965defd, reproduced with 66,000 volumes and snapshots.

## Symptom and cause

`node set-quota` accepted 18 MiB for a node whose files stayed at 41 MiB. The node's minimum quota omitted the two files that hold the catalog.

## Fix

The minimum includes them, so the command refuses such a quota.

## Cost

The lowest accepted quota rises with the catalog.

## Test

`counts_snapshot_files_in_min_quota` in the store's tests.
