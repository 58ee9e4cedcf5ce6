# Discard half applied with node down

Found by an independent model-run test of 965defd.

## Symptom

With one of three full nodes down, after a snapshot's deletion, a discard of 8 MiB was half applied and got `EIO`.

## Cause

A refused discard was divided, on the assumption that each part returns its rows. The rows of an absent member do not return.

## Fix

Before the first part, the client asks every member for a vote, and divides the discard only if all reply. Otherwise the request fits as a whole, or gets `ENOSPC`.

Independent model-run tests then found three ways to stop a discard between two parts:

| Trigger | Cause | Fix |
| --- | --- | --- |
| A member stops | Its rows did not return | [The tombstone takes over the row of the key that it replaces](overwrites-refused-with-node-down.md) |
| A snapshot is taken | The seal shared the remaining blocks, whose tombstones then needed rows for good | The client ends no attachment between the parts |
| Other volumes' refused trims hold the rows | A later part gave up after 20 s | It waits without a timeout, since it only borrows the rows, and a part of each grant is kept for it |

We first removed the vote before the first part, and restored it: a member that has been absent for long can have no granted row left.

The first version also held the attachment for the whole of any discard above 32 MiB. An independent model-run test found two regressions. Such a discard waited for itself when resolving
an indeterminate write had to renew the attachment; the resolution now comes first. And a snapshot failed during a trim of 24 s. Extending the drain's timeout ran into the command's
15 s, and more concurrent stripes did not help on slow disks.

## Dividing with a member down

The vote refused every discard above the absent member's grant, although one row suffices for any number of parts. The first part is now the test: with a member absent, it has one tombstone for each
pair of nodes that the discard involves. If it fits, each grant that a later part needs has a row, and otherwise nothing has changed. Asking the nodes for their grants would need a new method, because
`CountFreeRows` omits the reserve. The vote stays, so that with all members up the first part can be a single block.

## A snapshot during a large discard

The next version let a snapshot pass after the first write. With a full table, the later stripes then waited until the snapshot was deleted. Now the client asks the nodes every second
whether they have rows for all stored blocks of the range, and lets a snapshot pass only while they do. It thus waits at least 1 s, or until the discard's end.

That is no reservation. If the table fills after the snapshot, or a member stops whose grant is too small, the discard still waits. Reserving the rows would take three times
their number on every node, because either partner can stop; it was not built. `layer_space::delays_snapshot_that_would_make_large_discard_lack_rows` shows the fix, and
`completes_large_discard_if_member_stops_after_its_concurrent_snapshot` is the expected failure.

## Test

`tests/bugs/pressure/discard_half_applied_with_node_down.py` and `tests/bugs/history/divided_trim_half_applied.py`.
In the simulator, `partial_writes::completes_discard_of_full_cluster_*`, `refuses_divided_discard_*`, `completes_divided_discard_if_member_stops_after_first_part` and `layer_space::*_divided_discard_*`;
for the regressions, `creates_snapshot_during_large_discard_*` and `completes_large_discard_*`.

## Cost

One round trip per refused attempt, or a call timeout if a member is silent. With a member down whose grant is spent, the discard gets `ENOSPC`.
A snapshot waits for a divided discard while that makes progress. A hand-over fails if it takes over 10 s. A discard that has changed a block has no timeout for space:
it ends when rows are free or its connection closes, and later discards above 32 MiB wait behind it.
