# Failed delete applies later

Found by an independent model-run test of 965defd.

## Symptom

`volume delete` reports failure, and the volume is deleted later.

## Cause

A leader that had just lost its followers appended the command to its log, and committed it when one returned. The error did
not distinguish that from a command that no controller had received.

## Fix

The leader confirms its majority before it appends an operator's command. The majority can still fail directly afterwards,
and no reply can tell the caller so. Every command that gets no reply therefore reports that it may still take effect.

## Test

`tests/bugs/backup/failed_delete_applies_later.py`, and `discards_command_that_leader_receives_without_majority` in
`crates/qblock-controller/tests/controller/catalog.rs`.

## Cost

One round trip between the controllers for each command.
