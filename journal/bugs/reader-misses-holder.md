# Reader misses the holder

Found by a model-run review of 965defd, and reproduced in the simulator only.

## Symptom

A gateway attaches a volume and dies during its first write, which reaches one member. A reader whose poll is late reads the block from the other two.
The write later appears, although that reader reaches the leader.

## Cause

A reader checks only a holder of which its catalog or the members tell it. Credits belong to a connection, so another volume's writes let the first
accept go out before any other member had stored the attach epoch.

## Fix

A write is staged unless two voters of its group have already answered a write of that attach epoch. Every majority then knows the holder.

Rejected: asking the leader before each read of an unattached volume. That puts the controllers on the path of every guest's boot.

## Cost

After each attachment or snapshot, a volume's first writes to each node take one more round trip, without a sync. A gateway thread remembers up to 4,096 epochs per node.

## Test

`fencing::hides_dead_holders_first_write_from_reader_that_lacks_its_attachment`, which failed before the fix.
