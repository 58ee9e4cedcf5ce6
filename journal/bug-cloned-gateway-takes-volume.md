# Cloned gateway takes volume

Found by an independent model-run test of 965defd.

## Symptom

At a leader change, a second gateway of the same name overwrites a live holder's volume.

## State

Open. No fix has been attempted.

## Test

`tests/bugs/access/cloned_gateway_takes_volume.py`.
