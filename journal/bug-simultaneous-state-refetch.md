# Simultaneous state refetch

Found by an independent model-run test of 965defd.

## Symptom

With a large catalog, snapshots make all gateways fetch it again at once, and live holders lose their volumes. No fault, at 1 Gbit/s.

## State

Open. No fix has been attempted.

## Test

`tests/bugs/transport/simultaneous_state_refetch.py`.
