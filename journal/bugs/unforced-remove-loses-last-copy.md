# Unforced removal loses the last copy

Found by an independent model-run test of the operator's tools. 965defd has it too.

## Symptom and cause

C missed a write, B's copy is damaged, and A is merely stopped. `node remove A` succeeded without `--force`, and the block gave `EIO`
for good. The controllers checked only that B and C were up.

## Fix

Without `--force`, the command first runs the check of `fsck` on the node's groups, without that node. It refuses unless every block has two intact
copies. The partners' reported repair backlog would not be enough: it omits damage that nobody has read yet.

An independent test of this fix found that it skipped a record without a commit mark on one partner, although the removed node's vote
can have committed it. The check now counts every pending payload record, so a write in flight can also make it refuse.
`fsck` skipped such a record too, and now counts it in each group with an absent member, [unless its payload is intact](fsck-counts-writes-in-flight.md).

## Cost

Removing a node that still belongs to groups reads both other copies of its blocks, spread over its partners. A drained or replaced node needs no read.

## Test

`tests/bugs/recovery/unforced_remove_loses_last_copy.py` and `unforced_remove_ignores_uncommitted_copy.py`.
