# Formats changed without a cluster version

Found by a model's review of the difference from release 0.3.0.

## Symptom

During a rolling upgrade, a controller of 0.3.0 exited with `TableChanges has a field or variant at index=20 that this build lacks`.
By reading, a node could not have rolled back either, nor a gateway reloaded into 0.3.0.

## Cause

The changes were written as part of 0.3.0, and a release needs no version between its own builds. No test ran a real earlier executable beside the new one.

## Fix

They need cluster version 5. [The audit](../cluster-version-5.md) lists each.

## Cost

Until `upgrade finalize`, the bugs that those changes fix remain, and a reload pauses as long as in 0.3.0. CI builds one more executable.

## Test

`tests/bugs/upgrade/rolling_upgrade.py`, `logs_changes_of_version_5_only_once_that_version_is_active` and `ends_no_change_without_witnesses_at_cluster_version_4`.
