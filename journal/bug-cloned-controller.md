# Cloned controller

Found by an independent model-run test of 965defd.

## Symptom

A copy of a controller makes the running one discard its database, or stays as a learner.

## State

Open. No fix has been attempted.

## Test

`tests/bugs/access/cloned_controller.py`, `tests/bugs/access/cloned_controller.py --empty`.
