# A node votes without a record after a restore of files from different times

Fixed by the [row digest](../row-digest.md); the text below describes the earlier state. Found by the simulator, with seed 2140014300.

## Symptom

A node was restored twice within 0.3 s, from files that had been copied while it ran. The second copy had the latest log, and a table that was older from its second page on.
The node logged no rollback or damage, and voted again, although it had an older record of one block than it had accepted. Both other members still had the later one, so no
client saw old data before the check ended the run. A read with one of them down was not tried, nor were real processes.

## Cause

From the trace and the format: only the table's first page has the checkpoint, and the older pages have valid checksums. A copy in ascending order has the oldest first page,
which the recovery detects. A digest of the rows in the checkpoint would detect the other orders too. It changes the store's format, and was not attempted.

## Test

`abstains_after_second_restore_of_files_from_different_times` runs the seed, and is an expected failure.
