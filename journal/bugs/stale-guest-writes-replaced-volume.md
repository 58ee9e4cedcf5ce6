# Stale guest writes replaced volume

Found by an independent model-run test of 965defd.

## Symptom

After its gateway restarts, a stale guest overwrites a new volume of the same name, or a reverted one.

## Cause

A deletion removed the volume's open records, and a takeover removed those of silent gateways. Nothing then remembered
that a guest could reconnect to the name.

## Fix

A takeover marks a silent writer's record as `Displaced`. That blocks no command, but a revert locks its gateway. A deletion
or rename keeps the gateways' records with the former name. While such a record exists, later sessions of its gateway cannot
attach another volume of that name. It ends when its own session closes the handle, or with `volume unlock` or `gateway remove`.

Locking at the creation of the new volume was rejected: it would also refuse a gateway whose guest is just being stopped.

## Test

`tests/bugs/clients/stale_guest_writes_replaced_volume.py`, and the tests with `displaced` or `reuse` in their names
in `crates/qblock-sim/tests/client/open_volumes.rs`.

## Cost

After a failover, a revert or the reuse of the name needs `volume unlock` before the failed gateway can write to the volume.
