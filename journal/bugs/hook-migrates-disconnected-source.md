# The hook migrates a source that has no connection

Found by an independent model-run test of [the earlier fix](hook-migrates-stale-guest.md). Fixed from cluster version 5 on.

## Symptom

A source QEMU remained after its migration, or a destination after its withdrawal. The hook migrated it again, and it overwrote the rightful guest's data.
That took a guest that was idle since its gateway's restart at an operator's `volume transfer`, or whose connection a proxy had closed.

## Cause

A missing connection counted as the end of the guest's process. W2 says that it shows nothing about a client that reconnects.

## Fix

A transfer records every gateway that it leaves and that can have a guest. The record ends only with an orderly disconnection, the hook's `release` call or an unlock ([options](../transfers-without-a-source.md#when-has-the-sources-guest-ended)).

## Test

`tests/bugs/migration/hook_admits_disconnected_stale_guest.py` with `--idle` or `--proxy`; `records_gateway_without_connection_that_transfer_has_left` and `keeps_source_that_has_lost_its_client`
of the state machine; the simulator's `refuses_source_that_has_lost_its_connection*`.

## Cost

The next migration without `--from` needs `volume unlock` after an operator has moved a stopped or idle guest, or has withdrawn a transfer whose destination had no connection.
So it does after a source was killed, unless libvirt reports that.
