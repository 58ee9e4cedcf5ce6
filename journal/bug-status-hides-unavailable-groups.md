# Status hides unavailable groups

Found by an independent model-run test of 965defd.

## Symptom

`status` says `ok` or `degraded` while groups have no majority, and `ok` while copies are missing.

## State

Open. No fix has been attempted.

## Test

`tests/bugs/recovery/status_hides_unavailable_groups.py`, `tests/bugs/access/status_ok_with_unreachable_nodes.py`, `tests/bugs/recovery/status_ok_before_repair.py`.
