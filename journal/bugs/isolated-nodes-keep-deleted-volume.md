# Isolated nodes keep a deleted volume

Found by an independent model-run test of the [wait for a second member](returning-node-deletes-rebuilt-volume.md), which had introduced it.

## Symptom and cause

A full node that reached the controllers, but none of its partners, freed nothing after `volume delete`, so new blocks got `ENOSPC`. Only a partner's reply confirmed a deletion.

## Fix

After 5 s without such a reply, the node asks the leader, which knows each node's stored revision from its heartbeats. The leader returns its own set of deleted volumes,
and not a revision: after a rebuild, a higher revision can lack the deletion that the node knows.

A field in every heartbeat's reply was rejected, because the check can visit all groups.

## Cost

In such a partition, the space is freed 5 s later than in 0.2.0. While only one node of each group runs, it is not freed, but no write can use it then.

## Test

`tests/bugs/history/isolated_nodes_keep_deleted_volume.py`, in which the nodes kept their copies before the fix.
