# A reinstalled host has another user ID

Found by an independent model-run test of the operator's tools.

## Symptom and cause

The package creates the user `qblock` with the next free system ID. If a reinstalled host gave it another, the node exited with "Permission denied",
because the installation changed the owner of the data directory, but not of its files.

## Fix

The installation changes the owner recursively. It has no cost.

## Test

`tests/bugs/access/documented_installation.py` gives a node's files another owner and repeats the documented commands. The node stayed down before the fix.
The script that first showed the bug has its own copy of the former commands, so it still fails.
