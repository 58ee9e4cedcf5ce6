# Purge skipped after snapshot deletion

Found by an independent model-run test of 965defd.

## Symptom

Tombstones that a snapshot had kept stayed for up to an hour after its deletion, although there were enough for an immediate purge.

## Cause

A node remembered how many records its last purge had to keep, and never learned that they hid nothing any more. A flatten had the same effect.

## Fix

The node remembers the count per volume, and subtracts it when that volume's layers have been swept or its parent is gone. Resetting the whole
count would make a node with many clones scan all groups after every snapshot deletion.

## Test

`tests/bugs/pressure/purge_skipped_after_snapshot_deletion.py`, and `limited_space::purges_tombstones_at_once_*`.

## Cost

One catalog lookup per heartbeat for each volume whose tombstones a purge has kept.
