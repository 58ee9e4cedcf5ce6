# Removed nodes serve old data

Found by an independent model-run test of 965defd.

## Symptom

Two removed nodes return while the controllers are down, and serve old data.

## Cause

Only the controllers told a node of its removal. Two removed nodes confirm each other as witnesses, and are a majority of the
replica set that they and a gateway with their map still know.

## Fix

A node that is removed by force while its groups need it keeps the liveness `Down` in its entry. Up to eight nodes call its
address every 200 ms and push that entry (`membership/removal.rs`). A starting node waits longer than that for witnesses before
it votes, and now stops as soon as it has stored its removal.

Keeping the map in the gateway's directory was rejected: the gateway in this test has never seen the removal, and one that has
seen it no longer has these nodes' addresses.

## Cost

Up to 40 connection attempts per second to each such address, until another node takes it. Nodes that were removed by an
earlier version are not called.

## What cannot be fixed

The old data is still served if no other process reaches the removed nodes or the gateway. It is also served if only nodes other
than those eight do, which [can be fixed, and is open](bug-removed-nodes-not-informed.md).
Take the execution in which A and B stop, nobody removes them, and they start again with a gateway while every other process
is down. A and B are a majority, so promise 3 requires the read to succeed, also without controllers and after any delay. Now let
the operator remove A and B while they are stopped, rebuild the group and write to it. A, B and the gateway have the same disks
and receive the same messages in both executions, so they answer alike. Refusing the removal instead would leave a group
whose two disks are lost unavailable for good, because a lost disk and a stopped node look the same too.

## Test

`tests/bugs/recovery/removed_nodes_serve_old_data.py`. With `--isolated` it shows the remaining case, and is expected to fail.
