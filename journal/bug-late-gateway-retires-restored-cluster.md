# A late gateway retires a restored cluster

Found by an independent model-run test of the data path. It is a regression of the [witness table](bug-restored-node-votes-despite-gateway.md).

## Symptom and cause

A stopped cluster returned to one backup. A gateway that was powered off meanwhile started later, and presented its old table.
Two of three nodes ended their incarnations, every group lost its majority, and data written after the restore gave `EIO`.

## Fix

Before it presents a loaded row, a gateway sends `CheckStoredWitness` to the nodes of all rows, once per start. A node confirms only if it has lost
that position and has compared its log with every current partner. If two members of one group confirm, the gateway erases the loaded rows.
One restored member per group never satisfies this, nor do two whose third member has not compared with them.

Rejected: an age limit for rows, which would miss a single node's rollback; and a new history per restore, since no process can tell that it was restored.

## Cost

- If a node of the table is silent, a restarted gateway's first requests wait 1 s, or up to 5 s if no other node denies the loss.
- The table no longer detects two restored members of one group if no partner or controller saw their later state. That has the same bytes as an intended restore.

## What remains

A gateway that starts with its old table before the restored nodes are reachable, or while a partner of each is down, still retires them.
It cannot tell that from a rollback of single nodes. [Recover](../docs/recover.md) therefore still says to delete the tables.

## Test

`tests/bugs/history/late_gateway_retires_restored_cluster.py`, which failed before. `--node-down` is the expected failure.
