# Overwrites refused with node down

Found by an independent model-run test of 965defd.

## Symptom

With one of three nodes down, overwrites after a snapshot's deletion got `ENOSPC` at 84% full.

## Cause

Such an overwrite takes no further slot, but it is a new key, and spends a row of the absent member (R16). Grants provided only for the free slots.

## Fix

A key whose commit removes a key of a lower layer takes over that key's rows, so it claims a granted row only until it commits. The absent member holds the replaced key, or keeps a row for it.
Once a node stores a volume with a deleted snapshot, other keys leave a sixteenth of each grant, at most 64 rows, to such claims.

We had twice rejected this, because the returning member can remove the replaced key only if it knows of the deletion. That was a wrong guess: every listing and
every reply to a hint already carries the partner's newer catalog, so repair cannot bring the keys without the deletion.

| Attempt | Result |
| --- | --- |
| Grant more of the existing rows | The node had no spare row for its own keys in the middle of a large discard |
| Grow the table and the grants by the unshared slots of volumes with snapshots | It covered neither a full cluster nor a deletion during the outage, and the script failed in three of seven runs under load. By reading, the count and the grants each had a period of 5 s, and the script stops the node after 5 s. Removed |
| Keep the sixteenth on every node | Four tests without a deleted snapshot failed; three got `ENOSPC` early |

The simulator's check of R16 now counts the row of a replaced key as available to its successor, and no longer counts a key both as stored and as claimed.

By reading, one case loses a kept row: during one outage, a key reaches A only by a write-back, and its successor reaches B only by one. No test or schedule has shown it.

## Test

`tests/bugs/pressure/overwrites_refused_with_node_down.py` passed seven of seven runs on a loaded machine. In the simulator, `layer_space::overwrites_blocks_*`,
`discards_blocks_of_deleted_snapshot_after_clones_have_spent_grants_of_absent_member` and `reads_replacing_keys_through_member_that_missed_them_and_deletion_without_controllers`.

## Cost

With a node down, each partner stores up to 64 fewer new blocks.
