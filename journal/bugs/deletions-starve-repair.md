# Regular snapshot deletions starve repair

Found by an independent model-run test of the core.

## Symptom

A node returned after its partners had dropped their hints. While one snapshot was deleted each second, it never repaired the discards that it had missed.

## Cause

While a node drops a deleted volume or layer, its digests differ from those of a partner that has finished. A digest round therefore ignored all differences while either side
was collecting garbage. Nothing bounded that time.

## Fix

A collection can postpone the listings by one round, but never by two in a row, and not at all on a node that may have missed writes.

A listing during a collection can be useless. The node therefore compares each batch of groups again directly before it lists them, so those listings end when the collection does.
Their cost is at most one page in flight for each node.

## Test

`sim/node repair::repairs_missed_writes_although_each_comparison_ends_during_garbage_collection`. The original script needs 4 GB of disk, and depends on the duration of a sweep.
