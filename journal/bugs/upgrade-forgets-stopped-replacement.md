# The upgrade forgets a stopped replacement

Found by an independent model-run test of the guests' failover. It is open, and no fix was attempted.

## Symptom

Under 0.2.0, a guest is replaced on another gateway, and the replacement stops. After the upgrade, the stale guest overwrites its data, as it does under 0.2.0.

## Cause

`is_contended` counts only open sessions, so the upgrade displaces nobody, although it knows the stale record and the last writer.
If the stale guest's gateway was killed, 0.2.0 has already dropped that record.

## Test

None, because CI has no binary of 0.2.0. `tests/bugs/clients/upgrade_exposes_idle_writer.py --stop` shows a similar overwrite after the upgrade from 0.1.0.
