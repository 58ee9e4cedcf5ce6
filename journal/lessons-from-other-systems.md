# What other systems teach

Three questions had to be answered before any code: where a block's quorum lives, how a node knows
that a copy is garbage, and how it frees space when it has none. These notes come from our survey of
each project's documentation and bug reports. Only Ceph was run.

## Quorum replica sets

| Approach | Used by | Why we did or did not take it |
| --- | --- | --- |
| A primary orders writes and waits for all replicas | Ceph, Vitastor, 3FS (a chain) | One silent replica blocks writes until it is declared dead. Measured on Ceph 16: 1.3 s after a kill, 25 s after a pause. |
| The client sends to three and waits for two | Crucible, Tectonic | Taken. No failure detector is on the write path. |
| Consensus only for the configuration | EBS with Physalia, Vertical Paxos | Taken: the controllers serialize replica set changes and nothing per block. |
| Every replica has the metadata, some lack the data | Gnothi | Taken as R1's exception, so that a full node can still vote. |
| Few distinct replica sets | Copysets | Taken. With a random triple per block, 12.5 billion blocks cover all 36 million triples of 600 nodes, so any three failures lose data. |

TigerBeetle and 3FS both keep a replica that lost its disk from voting. With two-of-three writes we
need that even more: one member that forgot and one that lagged are a majority. That is R9.

## Reclamation by reachability

Garage waits ten minutes before it deletes a block whose reference count is zero, and a day before it
forgets a tombstone. Both delays cover races, and both hold space that a full node does not have. Ozone
found that two successive leaders could each delete a different half of a container's copies, because
each counted the others. HDFS has had to distrust stale inventories for the same reason.

We concluded that neither time nor a count of copies may justify a drop (R11). With the record on the
same node as the payload, the evidence is local and classifying a copy takes no message. A tombstone is
purged behind an epoch change (R10) where Garage uses a delay.

## Eviction while compacting

bcachefs sets aside 8 to 12% of a device so that its copying collector can run. Our users fill 94% with
required copies, so that reserve does not exist. 3FS avoids the collector with fixed sizes and a
bitmap, and we follow it. Mooncake's eviction scan already dominates at a million objects; a node of
ours has 60 million, so demotion pops a queue. CockroachDB stops accepting moves at a lower fill than
the one at which it sheds, which prevents bouncing (R13). Sheepdog's early recovery and the 2011 EBS
outage both filled the survivors with repairs, so our receivers admit and reserve each transfer.
Mayastor frees a full pool by giving up a replica before it is replaced, which we forbid.

On a full Ceph 16 cluster, writes blocked without an error at 89% of raw capacity and deleting an image
failed with `ENOSPC`. R2 and R14 are the direct answers.
