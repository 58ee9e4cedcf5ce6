# A returning holder undoes later acknowledged zeros

Open. Found by an independent model-run test of the data path.

## Symptom

It needs the [undetected rollback of a node](restored-node-votes-despite-gateway.md). While the only other holder of a write is down, the block reads as its earlier zeros.
A guest writes zeros there, or discards it, and gets an acknowledgement. When the holder returns, the block reads as the earlier write.
Later nonzero writes survive, as do zeros over a payload.

## Cause

`BlockPlan::build_write` sends no proposal for zeros over zeros, so no record outranks the version that the holder proposes again.
Blocks without a record were affected before the holder began to restore its committed version; discarded blocks have been affected since.

## Possible fix, not attempted

Write a tombstone if a member is absent and the block's base predates the attachment. Each discarded block without a record would then need a row (R16) while any member is down.
A discard of a whole empty volume, as by `mkfs`, could fill the table and fail with `ENOSPC`. That ordinary case would pay for one that needs a rollback and three outages.
A fix without that cost needs a record that covers a range of blocks, or the detection of the rollback itself.

## Test

`tests/bugs/history/returning_holder_undoes_later_zeros.py` is an expected failure. It passes with `--control`, which omits the restore.
