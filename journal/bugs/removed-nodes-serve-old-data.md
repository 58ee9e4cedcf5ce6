# Removed nodes serve old data

Found by an independent model-run test of 965defd.

## Symptom

Two removed nodes return while the controllers are down, and serve old data.

## Cause

Only the controllers told a node of its removal. Two removed nodes confirm each other as witnesses, and are a majority of the
replica set that they and a gateway with their map still know.

## Fix

Other processes call the address of a node that was removed by force every 200 ms, and push its entry. A starting node waits
longer than that for witnesses before it votes, and now stops as soon as it has stored its removal. At first only eight nodes
called, which [was not enough](removed-nodes-not-informed.md). That entry has the cost, and the case that cannot be fixed.

Keeping the map in the gateway's directory was rejected: the gateway in this test has never seen the removal, and one that has
seen it no longer has these nodes' addresses.

## Test

`tests/bugs/recovery/removed_nodes_serve_old_data.py`.
