# Read outage destroys checksums

Found by an independent model-run test of the fixes after 965defd, which has the bug too.

## Symptom

Every read of the store files failed with `EIO` on all three members at once, while a guest read old blocks and wrote others. No stored
byte was damaged. After the outage and a restart, up to 144 of 256 blocks were unreadable, and health was only `degraded`.
It showed in 2 of 2 runs with an outage of 25 s, in 2 of 3 with 8 to 10 s, and not with 5 s or without writes.

## Cause

After two failed reads of a table page, `load_row` queues its rows as lost, which makes the page dirty. If a compaction falls into the
outage, `write_table_page` takes the page for zeros after 2 s, and overwrites its intact rows with `Checksums::LOST`.

## State

Open.

## Suggested fix

Never overwrite an unreadable table page while other reads of the disk fail too, or keep those rows in the log.

## Test

`tests/bugs/recovery/read_outage_destroys_checksums.py`, an expected failure.
