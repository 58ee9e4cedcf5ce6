# Restored node votes with unwritable witness

Found by an independent model-run test of the witness file.

## Symptom

A node whose witness file could not be allocated voted, and a restore of its data directory went undetected.

## State

Open. Refusing to vote would stop every node that is upgraded on a full filesystem, which must open whole. The node retries with
each write, and health is now `degraded` until one succeeds. Keeping the position in the file's length, which needs no block, was
considered and not built: a backup of the credentials directory would then copy a huge sparse file.

## Test

`tests/bugs/disks/restored_node_votes_with_unwritable_witness.py`.
