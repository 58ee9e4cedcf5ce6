# Journal snapshot stops full nodes

Found by an independent model-run test of 965defd.

## Symptom

Without a fault, all nodes on full filesystems exited once the catalog had outgrown the snapshot area, and did not recover.

## Cause

A node promised the controllers free space that nothing reserved. It allocated the snapshot files only while writing the log frame,
where `ENOSPC` is fatal.

## Fix

A node reports only allocated space. When the state reaches three quarters of that, the slots give up the space for twice the state,
the data file shrinks if necessary, and both files grow; the superblock records their length. A snapshot that still does not fit is
refused before it enters the log, and the node waits for the space instead of exiting.

## Test

`journal::` in `crates/qblock-store/tests/store/`; `tests/bugs/disks/journal_snapshot_stops_full_nodes.py` and
`tests/bugs/pressure/catalog_growth_stops_full_node.py`.

## Cost

The files take up to four times the state's size instead of 2.5 times, and earlier. The first version
[limited the catalog too much](catalog-limit-with-node-down.md) while a member was down.
