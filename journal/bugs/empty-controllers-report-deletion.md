# Empty controllers report a deletion

Found by an independent model-run test of the core.

## Symptom

After all controllers had started with empty disks, a write that needed an attachment failed with "the volume was deleted", although the same handle still read it.
Once a node had reached the controllers, such a write got `EIO` at once instead of after 60 s.

## Cause

The controllers took every unknown identifier for a deleted volume, and the client repeated an attachment only if no leader replied.

## Fix

Controllers that have no cluster map, or know that they have lost state, reply that their state is lost. The client treats that like a missing leader.

## Cost

Without a rebuild, the write fails after 60 s instead of at once.

## Test

`tests/bugs/history/empty_controllers_report_deletion.py`, which got `NotFound` before the fix.
