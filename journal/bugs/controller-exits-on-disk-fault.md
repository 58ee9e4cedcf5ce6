# Controller exits on a disk fault

Found by a model-run review of the journal of 965defd.

## Symptom

A controller exits once it needs space on a full filesystem, and does not start with an unreadable database.

## Cause

Every failed write was fatal. A read error could be transient, and discarding the database for it on several controllers would lose the state.

## Fix

- After `ENOSPC` or `EDQUOT`, the controller ends its Raft instance and opens the database again every 2 s, exactly as a restart
  does. No failed write is repeated in place.
- After 10 s of consecutive opens with read errors, it asks the other controllers. Only if they have a confirmed leader with a cluster map,
  and so are a majority without it, does it set the database aside and rejoin as a learner. Otherwise it keeps trying.

Meanwhile it closes every connection, so that callers move on. It cannot vote while its disk stores nothing.

The first version also discarded the database after 2 s of failed writes, which have the same error codes. It now reads the whole file
to tell them apart, and discards nothing again before an open has succeeded. `--unwritable` tests that.

A reserve of four times the file's length was tried and removed. With 86,000 catalog entries on a full tmpfs, the existing 16 MiB
lasted for 12,000 further commands.

## Cost

None while the disk works.

## Test

`tests/bugs/access/controller_exits_on_disk_fault.py`, also with `--running`, `--unreadable` and `--unreadable --all`. The controller
exits in all four without the fix.
