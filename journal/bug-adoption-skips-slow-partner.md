# Adoption skips a slow partner

Found by an independent model-run review of [adoption](bug-restored-node-votes-despite-gateway.md), and shown in the simulator only.

## Symptom and cause

A restored node skips a reachable partner after three timeouts of 1 s. It then outvotes that partner's acknowledged write, and a read returns old data.

## Fix

Open. Each attempt needs the ordinary call timeout.
