# A controller rebuild stops upgraded nodes on full filesystems

Found by an independent model-run test of the operator's tools. Open; no fix was attempted.

## Symptom

Three nodes with a quota of 60 MiB, filesystems of 50 MiB and 64,000 groups were filled under 0.2.0, and upgraded. `controller rebuild` then failed,
also when repeated, and reads got no reply. It succeeded with 65,536 groups, with only the quota full, and without the upgrade.

## Cause

By reading: the rebuild's revisions and epochs grow the map beyond the 1 MiB snapshot area. A node that was full at the upgrade has
no `store.journal-*` files, so `log_journal_changes` waits for space, and every reply waits for it.

## Test

None in CI, which has no binary of 0.2.0. The tester's script showed the bug in 2 of 2 runs. From 0.1.0 it passed with 44,000 and 48,000 groups, and that release refuses 52,000.
