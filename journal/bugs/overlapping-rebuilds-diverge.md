# Overlapping rebuilds diverge

Found by an independent model-run test of 965defd.

## Symptom

Overlapping `controller rebuild` commands stop all replica set changes for good.

## Cause

Each command derived its revisions from its own survey, so two could use the same ones. The late command raised the nodes'
epochs a second time, and the controllers took its result for a duplicate.

## Fix

After its first survey and before its first push, a command commits `BeginRebuild`. That fails on controllers with a usable
state, and otherwise returns a range of revisions above those of all nodes and all earlier rebuilds. Nodes refuse an earlier
command's entries once they have a later one's. The controllers accept only the latest command's result, and a command stops
when a survey shows a later one.

## Cost

One more commit. Of two commands that run at once, the earlier one fails.

## Test

`tests/bugs/recovery/overlapping_rebuilds_diverge.py` and `refuses_result_of_rebuild_that_a_later_one_has_replaced`.
