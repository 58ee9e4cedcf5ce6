# A withdrawn transfer leaves an upgraded writer unprotected

Found by an independent model-run test of the guests' migration. It is open, and no fix was attempted.

## Symptom

A writer is idle since the upgrade. Its migration fails, and `volume transfer` names the source again. A second guest's write on the former destination is applied,
and the running guest gets `EPERM`.

## Cause

The first transfer [supersedes](transfer-unprotects-idle-tcp-guest.md) the `is_upgraded_writer` record, so the second one is not taken for a withdrawal.

## Test

`tests/bugs/clients/withdrawal_unprotects_upgraded_guest.py` is an expected failure.
