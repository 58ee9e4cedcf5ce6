# Full node keeps empty groups

Found by an independent model-run test of 965defd.

## Symptom

One of six nodes had no space, and half of all new writes failed in an empty cluster.

## Cause

A full node relocated only groups with copies. This one had none, refused every new block of its groups, and so kept them empty.

## Fix

A node that lacks space and has no copy left to relocate offers all its groups, including those with only tombstones. A receiver must have more
free space than the node's whole write limit, so groups never move back.

## Test

`tests/bugs/pressure/full_node_keeps_empty_groups.py`, also with `--quota`, and `limited_space::moves_*`.

## Cost

A small empty node can give groups to larger ones after a brief refusal. Rebalancing gives it others later.
