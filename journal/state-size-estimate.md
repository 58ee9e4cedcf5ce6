# One estimate of the state's size

## Problem

A default local cluster refused new volumes at 13,087 with health `ok`. The controllers added room for each volume's future writer to the state's size, and compared that with the space that
a node had allocated. The node allocated more once the actual size neared it, which never happened. Claims raised that room from 84 to 196 bytes, and simulated nodes of 100 slots then
stopped at 245 volumes, where their quota permits over 1,500.

## Decision

`ClusterState::estimate_encoded_bytes` serves both. The controllers keep the volumes' sum as they publish entries. A node computes it again after a sixteenth of its space in changes.

Those changes must be counted by the same estimate. A new volume logs about a fifth of its estimate, so the estimate could otherwise pass both the node's threshold at 3/4 and the controllers'
limit at 15/16 between two computations, after which nothing changes any more.

| Rejected by reasoning | Why |
| --- | --- |
| The controllers use the actual size | Attachments, which must not be refused, could then exceed a node's space |
| The controllers tell the nodes how much to allocate | One more message, for a value that each node can compute |

## Cost

Nodes allocate their journal files earlier, for writers that the volumes may never have. With 201 volumes, a simulated node of 300 slots has two files of 100 KiB beside its areas of 64 KiB,
and keeps 296 slots. The first guess, that the record table had not shrunk after a purge, was wrong: it returned from 1,440 rows to its base of 888.
The test of 200 clones therefore requires that the capacity and the journal's slots sum to 300, and that the table has exactly its base rows. An independent model-run review found that as strict.

## Test

`catalog_size::accepts_volumes_until_catalog_reaches_sixteenth_of_quota` in the simulator.
