# Other group count hides data

Found by an independent model-run test of 965defd.

## Symptom

Nodes with another `group_count` are accepted. After a drain most data gives `EIO`, with health `ok` and a clean `fsck`.

## State

Open. Commit 9cd4086 tried this, and the script passed: A new node refuses to register if its `group_count` differs from the cluster map's. It was undone because `completes_overwrites_that_stay_pending_for_several_pending_timeouts` failed on that commit. That failure is undiagnosed.

## Test

`tests/bugs/access/other_group_count_hides_data.py`.
