# A full cluster keeps relocating, and delays the third copies of a lost machine

Found by an independent model-run test with 608 nodes: about 2,000 replica set changes stayed pending, and a lost machine's third copies took eight minutes.

## Symptom

On one machine, 400 guests wrote to 64 full nodes of 192 MiB, and trimmed 1 MiB after every fourth `ENOSPC`. About 210 changes stayed pending, 3.3 per node as at full size.
In 44 s the nodes moved 430 MiB, and the replica sets rose from 650 to 1,170, while the fill stayed between 95.3% and 95.8%.

With two nodes stopped at 83%, the others kept space for the missing copies, refused new blocks, and restored almost none of them.

## Cause

- Each node refuses writes now and then, and R13 admits any move to a slightly emptier node. That ends in a static cluster, but not while guests trim.
- An early replacement is admitted like a relocation, which must leave the space that is kept for missing copies (R18). So they wait for the end of the grace period of five minutes.
- By reading: relocations of full nodes did not wait for replacements, and could take all four concurrent joins of a receiver.

## Fix

In an evenly full cluster, a node has a [budget](../../docs/replica-sets.md) for relocations, which a rise of the cluster's fill or time refills. They also wait for replacements.

A fixed fill at which relocation stops was rejected by reasoning: this cluster moved groups at 95.5%, and nodes of 256 MiB must reach that to fill 92% of their quotas.

In the same scenario, the moves ended 28 s after the first `ENOSPC`. The fill then stayed at 95.4%, and the guests stored as much per second as before. These are single runs on a busy machine.

## Cost

In a cluster that stays above 94.6%, a node that has spent its budget refuses new blocks although others are slightly emptier. The replica sets still double before the moves end.

## Tests

`stops_relocating_in_full_cluster_that_gains_nothing_until_node_has_ample_space` and `relocation_budget` in the node's planner. The wait for replacements has no test.

Two parts were fixed later: the [refused offers](full-cluster-repeats-refused-offers.md), and the [wait for the grace period](full-cluster-waits-for-grace-period.md).
