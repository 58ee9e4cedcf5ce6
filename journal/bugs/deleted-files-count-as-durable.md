# Deleted files count as durable

Found by an independent model-run test of 965defd.

## Symptom

A node whose data directory was deleted kept voting, so an acknowledged write had one durable copy.

## Cause

Writes and syncs succeed on an open file that has no name.

## Fix

Before a log frame counts as durable, also that of an idle node's disk probe, the node compares the device and inode number at each file's path
with those of its descriptor. If they differ it exits, and its next start rejoins with an empty directory.

## Test

`deleted_files::` in `crates/qblock-store/tests/store/`; `tests/bugs/reports/deleted_files_count_as_durable.py`.

## Cost

One lookup per file and log frame, which [must not request timestamps](../disk-bytes-and-passes.md). A node also exits if its directory is renamed while it runs.
