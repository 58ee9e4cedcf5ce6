# Reinstalled nodes block the controllers' rebuild

Found by an independent model-run test of the operator's tools.

## Symptom and cause

Two hosts, each with a controller and a node, lost their system disks. The enrollment said to run `controller rebuild`, and the rebuild said to start those nodes.
The authority grants nothing while the controllers have lost their state, and the recovery procedure had no step for nodes without credentials.

## Fix

The procedure issues their credentials on the admin machine, as it does for the controllers, and the refusal names that command.

Rejected: accepting a token in that state. Empty controllers know neither the revocations nor which nodes are running.

## Cost

The operator copies one directory per reinstalled node.

## Test

`tests/bugs/access/reinstalled_nodes_block_rebuild.py` follows the refusal's advice, and then compares the data. Before the fix, the refusal named only the rebuild.
The script that first showed the bug only repeats the enrollment and the rebuild, so it still fails.
