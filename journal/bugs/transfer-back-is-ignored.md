# Transfer back is ignored

Found by an independent model-run test of 965defd.

## Symptom

`volume transfer` takes a migration back for a withdrawal, and a withdrawal for a permission.

## Cause

`--to X` meant a withdrawal exactly if X was the holder. A holder can have closed the volume, and a guest that has only read
has no holder.

## Fix

The leader first releases a destination that holds the volume but has closed it. A permission marks the source's open
records, so `--to X` withdraws if X is the holder or a source that has not closed the volume since. The command prints which
it did. A gateway may transfer a volume whose holder has closed it. A locked destination is refused, and a revert or forced
detach withdraws the permission.

## Test

`tests/bugs/clients/transfer_back_is_ignored.py`, and the tests with `transfer` in their names
in `crates/qblock-sim/tests/client/open_volumes.rs`.

## Cost

None.
