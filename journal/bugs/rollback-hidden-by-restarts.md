# Rollback hidden by restarts

Found by a model-run review of the code of 965defd. It was not shown on real processes.

## Symptom

A restored node that restarts 256 times before a witness reaches it votes with its old disk. A controller needs 32 restarts.

## Cause

Both keep a bounded list of their boots, and accepted any witness from before that list.

## Fix

Sequences increase across boots, so such a witness must not exceed the sequence of the oldest listed boot. A rollback still
passes if the forgotten boots have written as much as was lost.

## Cost

None.

## Test

`detects_rollback_after_more_boots_than_it_keeps` and `reports_position_as_lost_only_outside_the_boot_history`.
