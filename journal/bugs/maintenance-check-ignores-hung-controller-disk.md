# `maintenance check` counted a controller with a hung disk

Found by an independent model-run test of the operator's tools.

## Symptom and cause

The check only connected to each controller, whose own probe needs up to 15 s to notice a hung disk. In that time it approved the stop of a second
controller, after which nothing committed.

## Fix

A controller counts only after a synced write, as a node does (`ProbeControllerDisk`). Cost: one sync per controller, and 5 s for a hung one.

## Test

`tests/bugs/recovery/maintenance_check_ignores_hung_controller_disk.py`, which failed before the fix.
