# Journal snapshot stops full nodes

Found by an independent model-run test of 965defd.

## Symptom

Without a fault, all nodes on full filesystems exit once the catalog has grown, and do not recover.

## State

Open. No fix has been attempted.

## Test

`tests/bugs/disks/journal_snapshot_stops_full_nodes.py`, `tests/bugs/pressure/catalog_growth_stops_full_node.py`.
