# A forced removal gives up an acknowledged write

A lead of an independent model-run test of the operator's tools, reproduced afterwards. **Open.**

## Symptom

C missed a write. The gateway, A and B crashed before B stored the commit mark, and B's copy was damaged. After `node remove A --force`, the block read as zeros instead of giving `EIO`.

## Cause

R17 gives up an uncommitted version without an intact copy once the third member is lost. A's vote had committed this one.

## Why it is open

1. A and B accept the write, and it is acknowledged.
2. Only B accepts it, and it is not acknowledged. C has the earlier, acknowledged content.

Once A's disk is gone, B and C are the same in both. In the second, promise 3 requires the earlier content: a majority is reachable and has it intact. `EIO` would break that promise within the fault model,
to improve the answer after the loss of both copies of a write, which is outside it. Waiting for durable commit marks before each acknowledgement would tell the two apart, at a second synced round trip for every write. Neither was built.

Without `--force`, the [removal is refused](bug-unforced-remove-loses-last-copy.md).

## Test

`tests/bugs/recovery/unforced_remove_ignores_uncommitted_copy.py --force`, an expected failure.

## Review

An independent model-run review confirmed that B and C cannot distinguish the executions, but not that no fix exists or that it needs a second round trip. The
gateway already syncs its [witness table](bug-restored-node-votes-despite-gateway.md#the-writers-witness-table) before it acknowledges a write with two votes; with
that write's key and version in the same sync, R17 could give `EIO` whenever that gateway is reachable. This is reasoning only, and no fix was attempted.
