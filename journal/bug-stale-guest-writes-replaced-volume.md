# Stale guest writes replaced volume

Found by an independent model-run test of 965defd.

## Symptom

After its gateway restarts, a stale guest overwrites a new volume of the same name, or a reverted one.

## State

Open. No fix has been attempted.

## Test

`tests/bugs/clients/stale_guest_writes_replaced_volume.py`.
