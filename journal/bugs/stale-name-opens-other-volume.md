# Stale name opens other volume

Found by an independent model-run test of 965defd.

## Symptom

A gateway that was cut off during a rename read and wrote the wrong volume, also after the partition. Deleting and recreating a volume or snapshot had the same flaw.

## Cause

Without a leader, a name was resolved from the cached catalog and never checked again. No node had to store a rename or deletion.

## Fix

- A handle that was opened without the leader confirms its name. Its first read fetches the entry from a majority of the group that it reads, and a write compares the name when it has the attachment.
- `released_names.rs`: the controllers reuse a name only once a majority of every group has stored its release. They forget a release when every member has reported it as durable.

Requiring a leader at the open would break promise 3. Storing the fence at the deletion would block deletions while a group is unavailable.

## Cost

The first read of such a handle takes one more round trip. While a group has no majority, a name that was released since a member last reported cannot be reused. A rebuild of the controllers forgets the releases.

## Test

`tests/bugs/backup/stale_name_opens_other_volume.py`, also with `--with-node`; `tests/bugs/clients/stale_name_with_two_nodes.py`; `crates/qblock-sim/tests/client/names.rs`.
`tests/bugs/recovery/name_reuse_needs_every_group.py` is an expected failure for the refused reuse of a name.
