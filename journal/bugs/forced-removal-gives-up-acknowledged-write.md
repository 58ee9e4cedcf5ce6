# A forced removal gives up an acknowledged write

A lead of an independent model-run test of the operator's tools, reproduced afterwards.

## Symptom

C missed a write. The gateway, A and B crashed before B stored the commit mark, and B's copy was damaged. After `node remove A --force`, the block read as zeros instead of giving `EIO`.

## Cause

R17 gives up an uncommitted version without an intact copy once the third member is lost. A's vote had committed this one.

Compare two executions:

1. A and B accept the write, and it is acknowledged.
2. Only B accepts it, and it is not acknowledged. C has the earlier, acknowledged content.

Once A's disk is gone, B and C are the same in both. In the second, promise 3 requires the earlier content: a majority is reachable and has it intact. `EIO` would break that promise within the fault model,
to improve the answer after the loss of both copies of a write, which is outside it.

## Fix

A durable commit mark tells the two apart. It was first rejected as a second synced round trip for every write, but only a write without a third vote needs it,
and that already waits for the [witness tables](restored-node-votes-despite-gateway.md). In the same time, its writer now sends `CommitDurably` to both voters.

If a voter fails first, [the third member replaces it](paused-voter-stalls-committed-write.md). The write gives `EIO` after 60 s without a majority.

A model-run review found that a voter replied even if it had refused the mark, as it does once a reader has raised the ballot. The reply now lists such marks, and the writer resolves their keys.
A retry also left out the marks of the blocks that its earlier round had committed.

Rejected: the write's key in the gateway's table, as a model-run review proposed. It helps only while that gateway is reachable, and nodes cannot call gateways.

Cost: one more request and sync on both voters for each write whose third member is down, full or over 11 ms late.
With this and the controllers' tables, the median 4 KiB write with a node down went from 3.8 to 4.3 ms, in one run of debug builds on a busy machine.
That breaks 0.2.0's promise of one synced round trip, and stays open: by the two executions above, no single round trip tells the voters that the write was acknowledged.

## Test

`tests/bugs/recovery/unforced_remove_ignores_uncommitted_copy.py --force`, which read zeros before. Without `--force`, the [removal is refused](unforced-remove-loses-last-copy.md).
Since this fix, neither that script nor `transient_read_error_loses_block.py --crash` leaves a voter without its mark, so they no longer test that state.

In the simulator: `two_votes::acknowledges_write_only_with_marks_*` and `syncs_marks_of_blocks_that_retry_omits`. `writes_in_one_synced_round_trip_while_member_is_down` is the expected failure.
The random schedules now take this round trip too. Other scripted scenarios do not: several construct writes without marks, and the mutants rely on their schedules.

## Review

An independent model-run review upheld that one round trip cannot suffice: whatever the writer sends together with its accepts, to any process, is the same in both
executions.

## Later

The synced mark is gone: R17 now adds a [loss](../losses.md) instead of returning the predecessor. A write with two votes still takes a second round trip, for its [certificate](../certificates.md).
