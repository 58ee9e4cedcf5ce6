# Read outage destroys checksums

Found by an independent model-run test of the fixes after 965defd, which has the bug too.

## Symptom

Every read of the store files failed with `EIO` on all three members at once, while a guest read old blocks and wrote others. No stored
byte was damaged. After the outage and a restart, up to 144 of 256 blocks were unreadable, and health was only `degraded`.
It showed in 2 of 2 runs with an outage of 25 s, in 2 of 3 with 8 to 10 s, and not with 5 s or without writes.

## Cause

After two failed reads of a table page, `load_row` queues its rows as lost, which makes the page dirty. If a compaction falls into the
outage, `write_table_page` takes the page for zeros after 2 s, and overwrites its intact rows with `Checksums::LOST`.
Recovery had the same fault if an outage began after it had read the superblocks.

## Fix

A metadata page counts as zeros only if a superblock is readable directly before and after its last failed read. Otherwise the store
stops, and leaves the page and the log as they are.

The first attempt probed the first and last page of the same file. A small table with bad sectors in both then never opened, which
failed `reports_damage_or_returns_correct_data_when_random_pages_are_unreadable`.

That still lost 24 of 256 blocks when only the reads of `store.table` failed. A running store now uses no timer: compaction keeps the dirty
rows of an unreadable page in the log, and overwrites the page only once repair or writes have replaced every row in it.

## Test

`read_errors::*` in `crates/qblock-store/tests/store/`; `tests/bugs/recovery/read_outage_destroys_checksums.py`, also with `--table`.

## Cost

A node exits if the rows of its unreadable pages do not fit the log, and cannot start during an outage of a whole file, which exceeds the
limit of 128 pages. Single pages that are unreadable for 2 s at a start still count as bad sectors.
