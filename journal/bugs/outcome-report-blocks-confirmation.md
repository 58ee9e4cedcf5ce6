# Outcome report blocks the leader's confirmation

Found by the simulator, with seed 410004166 on 4b6a304; 0.2.0 does not have it.

## Symptom

Restarted controllers refused commands for over 12 s, and advised starting or removing two nodes that were running.

## Cause

A node reported the outcomes of replica set changes inside its heartbeat loop. A restarted leader records none before
[heartbeats have confirmed it](rolled-back-controllers-reuse-volume-id.md), so each waited for the other until the call's timeout of 15 s.

## Fix

The reports run beside the heartbeats. No other call to the controllers remains in that loop. It has no cost.

## Test

`change::confirms_restarted_controllers_while_members_report_outcome_of_change`, which failed before the fix.
