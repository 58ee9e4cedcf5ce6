# Restored node votes without witnesses

Found by a model-run review of the journal of 965defd.

## Symptom

After a planned stop, a restored node votes and a read goes back.

## State

Open. Commit f0d3e33 kept the log position in a file outside the data directory, and the scripts passed. It was reverted: after a power loss on disks that ignore syncs, two nodes retired and 128 of 256 groups had no majority.

## Test

`tests/bugs/disks/restored_node_votes_without_witnesses.py`.
