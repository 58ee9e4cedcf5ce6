# Restored node votes despite gateway

Found by a model-run review of the journal of 965defd.

## Symptom

A crash directly after a write with two copies, and one restored disk, lose it for good, although its intact copy returns. A paused witness gives an old read.

## State

Open. Commit f0d3e33 kept the log position in a file outside the data directory, and the scripts passed. It was reverted: after a power loss on disks that ignore syncs, two nodes retired and 128 of 256 groups had no majority.

## Test

`tests/bugs/disks/restored_node_votes_despite_gateway.py`, `tests/bugs/disks/restored_node_votes_despite_gateway.py --case pause`.
