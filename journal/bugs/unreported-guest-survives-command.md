# A guest that connected without the controllers survives a command

Found by an independent model-run test of 9132ff4.

## Symptom

A guest connected during a partition from the controllers. After a rename, or a forced deletion or revert, the partition ended and
the gateway restarted. The guest then overwrote a new volume of that name, or the reverted one.

## Cause

Former names and locks came only from the records that existed during the command. The late report had only the identifier.

## Fix

A report has the name and attach epoch from the opening of each volume's oldest handle. A new record with another name gets it
as its former name, and one from before the latest revert displaces its session. A gateway that restarts before any report
[remains unprotected](unknown-client-volume-deleted.md).

## Test

`tests/bugs/clients/unreported_guest_survives_command.py`, also with `--delete` and `--revert`.

## Cost

Reports include the names of the open volumes. Closing the oldest of several connections commits one.
