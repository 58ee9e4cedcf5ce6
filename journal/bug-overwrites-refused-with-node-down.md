# Overwrites refused with node down

Found by an independent model-run test of 965defd.

## Symptom

With one of three nodes down, overwrites after a snapshot's deletion got `ENOSPC` at 84% full.

## Cause

Such an overwrite takes no further slot, but it is a new key, and spends a row of the absent member (R16). Grants provided only for the free slots.

## Fix

Each node counts the unshared slots of the volumes that have had a snapshot, and its table and grants provide for overwriting them all. The count
falls only after a day, so a backup's snapshot does not make the table shrink and grow again.

| Attempt | Result |
| --- | --- |
| Grant more of the existing rows | The node had no spare row for its own keys in the middle of a large discard. Repair then took a granted row for a key that its partners still claimed, and the simulator's check of R16 was one row short. The additional grants now come from additional rows. Repair is unchanged |
| Count the shared layers too | A golden image took a slot from a small node for good |
| Let the new key take over the row of the one that it replaces | Not built. It would cover every case, but the returning member could vote only if it knew of the deletion and had one free row, so a read could fail where now a write is refused |

## What remains

A node provides the rows only while it runs and has free slots. A volume's first snapshot that is deleted during the outage, or on a full cluster, is not covered.
The write is refused without any change.

The script, which stops the node 5 s after the deletion, passed its first three runs, and then failed in three of seven on a
loaded machine, at 187 to 191 of 200 MiB. The cause is not diagnosed, so it is an expected failure again.

## Test

`tests/bugs/pressure/overwrites_refused_with_node_down.py`, and `layer_space::overwrites_blocks_of_deleted_snapshots_while_member_is_down`.
`overwrites_blocks_whose_first_snapshot_is_deleted_while_member_is_down` is the expected failure for what remains.

## Cost

Up to three rows, 0.8% of a slot, for each counted slot, as far as the table's free rows do not suffice.
