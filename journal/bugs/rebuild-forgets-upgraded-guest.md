# A rebuild forgets a guest that is idle since the upgrade

Found by an independent model-run test of the guests' failover. It is open, and no fix was attempted.

## Symptom

A guest has only read, and is idle during the upgrade and a later `controller rebuild`. Its volume can then be deleted without `--force`.
After a failover, the stale guest overwrites the data of its stopped replacement.

## Cause

The converted reader's record is not in the volume's entry, so the rebuild loses it. `list_forgotten_volumes` and `has_unrecorded_takeover` both need a client file,
which earlier releases did not write.

## Test

`tests/bugs/clients/rebuild_forgets_upgraded_guest.py` is an expected failure. Its `--delete` option shows the deletion only after an upgrade from 0.2.0, of which CI has no binary.
