# An unlock lets a deleted volume's guest read its successor

Found by an independent model-run test of 3896c2d. 965defd has it too.

## Symptom

A volume was deleted with `--force` under a guest on the Unix socket, and its name was reused. The new volume was detached from another gateway
with `--force`, and unlocked after that gateway's guest had stopped. The first gateway then restarted, and its guest read the new volume's data.
In a separate run at 0e1506b, its write got `EPERM`.

## Cause

The [check for a replaced volume](snapshot-reader-changes-volume.md) ends at any unlock of the new volume (`is_name_unlocked`), even if the gateway
identifies the client as the process that had the deleted one open.

## Fix

No unlock admits a process that the gateway identifies as the former volume's client. For a TCP client, an unlock counts only if no running gateway still
has a former volume of that name open.

## Cost

Such a process must restart to use the new volume, as for a replaced snapshot. An unlock after the gateway's restart still declares that its TCP guests have stopped.

## Test

`tests/bugs/clients/unlock_admits_guest_of_deleted_volume.py`, also with `--tcp` and `--early-restart`.
