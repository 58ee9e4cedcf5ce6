# A deletion does not ask a formerly displaced gateway

Found by an independent model-run test of 9132ff4.

## Symptom

A gateway returned after a failover, lost the controllers and opened the volume for a new guest. An unforced deletion succeeded.

## Cause

The check of the gateways' records skipped every gateway with a displaced session.

## Fix

It skips none.

## Test

`tests/bugs/clients/formerly_displaced_gateway_is_not_asked.py`.

## Cost

After a failover, deleting or reverting that volume needs `--force` while the failed gateway is down, like any other volume.
