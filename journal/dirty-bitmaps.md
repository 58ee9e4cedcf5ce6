# Changed blocks between two snapshots

A change of 1 MiB made a backup read the whole volume. The options were compared by reasoning.

| Option | Cost |
| --- | --- |
| A bitmap that the gateway keeps, as QEMU does | Must survive gateway crashes and hand-overs, which puts a durable write on the write path |
| Read each block's record at both snapshots and compare the versions | Two quorum reads for every stored block |
| **List the records of the layers that only one snapshot sees** | One request per node for up to 4 GiB, served from the index in memory |

The layers already are the change log. Deleting a snapshot drops a record only if a higher layer hides it, and that layer is
listed too. A revert starts a branch, so the rule is the symmetric difference of the two chains, not a range of layers. A
tombstone is purged only if it hides nothing, and then both snapshots read zeros.

The listing is that of block status, with its rules for a dead writer (R5). It does not resolve a pending record, so a block that
only an unacknowledged write touched can be marked. That costs a backup 64 KiB, and changes no content.

Data is read and sent in proportion to the change. A node still walks the volume's index entries in the range, because an
index by layer would cost memory for every copy. QEMU asks for one extent at a time, which would repeat the walk for
each; the handle keeps its last listing, which stays valid because snapshots never change.
