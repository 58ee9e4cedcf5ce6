# fsck counts writes in flight

Found by an independent model-run test of the data path. Open. It is a regression of [counting pending records](bug-unforced-remove-loses-last-copy.md).

## Symptom and cause

With one node down and another's syncs at 0.6 or 1.5 s, `fsck` under write load reported up to 38 blocks below quorum, and none after the load.
A pending record on one member counts as committed, because the absent member may have voted for it. The second member gets only 2 s to accept it.

## Attempt

Checking such a record again for another 20 s still gave findings in 11 of 13 runs, so it was undone. The sampled records were still pending on one member,
and most had been prepared again by a resolution. So a write can stay in flight for over 20 s under this load.

Ignoring pending records would again omit an acknowledged block with one copy. Only the writer can tell the two apart; asking it was not built.

## Test

`tests/bugs/history/fsck_counts_writes_in_flight.py` is an intermittent expected failure.
