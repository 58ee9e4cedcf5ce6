# An open races with a rename, revert or deletion

Found by an independent model-run test of 965defd.

## Symptom

A connection and an unforced rename, revert or deletion both succeeded. The client then wrote to a volume of another name, or
got `EPERM` or `EIO`.

## Cause

`open_volume` looked the name up and then reported the volume as open. Nothing prevented a command between the two.

## Fix

After the report, the client fetches the leader's state again. It repeats the open if the name now denotes another volume or
snapshot, or if the volume was reverted.

## Test

`tests/bugs/clients/open_races_with_rename.py`, and `repeats_lookup_of_open_whose_report_follows_rename_or_revert` in
`crates/qblock-sim/tests/client/open_volumes.rs`.

## Cost

One more call to the leader for each open.
