# A migration's destination is displaced

Found by an independent model-run test of 9132ff4.

## Symptom

If both gateways restarted during a live migration, every write of the destination got `EPERM`. 965defd does not have this bug.

## Cause

An attach displaced every silent session, also the permitted destination's when the source attached again.

## Fix

An attach by the transfer's source does not displace the destination. Exempting every attach by the previous writer's gateway
was rejected: a guest that had only read on a silent gateway would then be unprotected after its return to that writer.

## Test

`tests/bugs/clients/migration_destination_is_displaced.py`, also with `--pause`.

## Cost

None.
