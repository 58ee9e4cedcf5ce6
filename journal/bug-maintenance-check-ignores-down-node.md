# Maintenance check ignores down node

Found by an independent model-run test of 965defd.

## Symptom

`maintenance check` approves a stop although another member is cut off, has a hung disk, or loses large packets.

## State

Open. No fix has been attempted.

## Test

`tests/bugs/recovery/maintenance_check_ignores_down_node.py`, `tests/bugs/recovery/maintenance_check_ignores_idle_hung_disk.py`, `tests/bugs/reports/mtu_black_hole_node_stays_up.py`.
