# A trim hangs after a snapshot deletion

Found by an independent model-run test of 1c94b33.

## Symptom

A snapshot was taken during a large trim with a full record table, a node was killed, and the snapshot was deleted. The trim had no reply
after 70 s, and ended when the node returned.

## Cause

The trim had spent the absent node's row grant. A grant had a reserve only after a snapshot's deletion, and it could be smaller than a stripe.

## Fix

The reserve starts with the first snapshot and is at least one row, and a refused stripe is repeated one block at a time.
[The snapshot also waits](discard-half-applied-with-node-down.md#a-snapshot-during-a-large-discard) if it would make the trim lack rows. A timeout would leave the trim half applied.

## Test

`tests/bugs/pressure/trim_hangs_after_snapshot_deletion.py`, and `layer_space::completes_large_discard_that_lacks_rows_until_its_concurrent_snapshot_is_deleted`.

The simulator test first ordered its steps by a disk latency of 600 ms, and passed with 9 of 24 seeds. With 9 others the snapshot timed out (in the one that was traced, two members
answered no accept for 6 s), and with 6 the trim lacked no rows. It now holds messages until the row forecast has passed, and passes with 32 of 32 seeds.

## Cost

On a node that stores a volume with a snapshot, new keys leave a sixteenth of each grant, up to 64 rows.

## A slow trim

A snapshot that waited for the trim failed after 10 s, with an empty list of nodes: the timeout for stalled writes also ended a wait that made progress. The holder now answers `DeferSeal` if a part
has completed in those 10 s, and the command repeats itself. A longer timeout would only move the limit, and the holder's silence would run into the command's 15 s.
The tests are `--slow-trim` and `layer_space::creates_snapshot_after_discard_that_delays_it_beyond_drain_timeout`.

## Open

In 2 of about 330 simulated runs with other seeds and setups, the trim still had no reply 3 minutes after the deletion. In the one that was traced, both running members refused
its `Stage` for the absent member's grant. The cause is unknown, and no test reproduces it reliably.
On a3b6cc45, the simulator test above passed with about 200 further seeds, so there is no seed for an expected-failure test.
On d3bcc398, 240 more runs with three disk latencies and varied times of the kill showed no hang either. At the earlier rate, one in four such series would show none, so the entry stays.
