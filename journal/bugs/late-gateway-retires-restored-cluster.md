# A late gateway retires a restored cluster

Found by an independent model-run test of the data path. It is a regression of the [witness table](restored-node-votes-despite-gateway.md).

## Symptom and cause

A stopped cluster returned to one backup. A gateway that was powered off meanwhile started later, and presented its old table.
Two of three nodes ended their incarnations, every group lost its majority, and data written after the restore gave `EIO`.

## Fix

Once a node has [reported a lost position](silent-node-delays-stored-witness.md), a gateway sends `CheckStoredWitness` to the nodes of all rows. A node confirms only if it has lost
its position, and either has compared its log with every current partner, or finds that a majority of the controllers lacks a position that they had stored. If two members of one group confirm, the gateway erases the loaded rows.
One restored member per group never satisfies this.

The first version asked once, at the gateway's start, and accepted only the partners' evidence. It failed if the gateway started first, or while a node was down.
The second repeated the question for 60 s, or for 5 s after a node had shown an intact position, and then retired the nodes. It now [waits without a timeout](late-gateway-retires-cluster-with-voter-down.md).

Rejected: an age limit for rows, which would miss a single node's rollback; and a new history per restore, since no process can tell that it was restored.

## Cost

- The restored nodes abstain until the gateway has decided.
- The table no longer detects two restored members of one group if no partner or controller saw their later state. That has the same bytes as an intended restore.

## What remains

While a partner and the controllers are down, the restored nodes abstain. They have the bytes of two members that were rolled back while the partner holds newer data, so a vote could be a wrong answer.
They still retire if the gateway stops or loses its connection in that time, since its evidence would vanish. [Recover](../../docs/recover.md) therefore still says to delete the tables.

## Test

`tests/bugs/history/late_gateway_retires_restored_cluster.py`, also with `--node-down` and `--gateway-first`; all failed before.
`--node-down --without-controllers` is the expected failure: its read waits, and then succeeds with no node retired.

## Review

An independent model-run review agreed that the gateway cannot tell the two cases apart while those processes are down. But that requires only that the nodes abstain,
which is reversible, until a partner or the controllers return. Ending their incarnations after a timeout is a choice, which was then reversed.

An independent model-run review of the later additions upheld that the nodes must abstain. It did not uphold their retirement when the gateway stops: the evidence need
not vanish, because a node could journal its suspension.

## Later

Gateways and controllers no longer store positions: see [certificates](../certificates.md).
