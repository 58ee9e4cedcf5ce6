# Migration of unwritten guest refused

Found by an independent model-run test of this release's fixes; 0.2.0 does not have it.

## Symptom

A gateway restarts under an idle guest, which then migrates twice without a write in between. A write of the running guest gets `EPERM`.

## Cause

By reading the code, the ended session keeps its `Writer` record. On a migration back, `list_writer_sessions` takes the destination
for that writer. On a migration onward, `mark_transfer_sources` marks only that record, so a destination that restarts is displaced.

## State

Open, without an attempt. The records stay, because the bugs that they fix overwrite data.

## Test

`tests/bugs/clients/migration_of_unwritten_guest_refused.py`, also with `--onward`.
