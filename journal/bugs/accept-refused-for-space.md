# Accept refused for space

Found by a model-run review of the journal of 965defd.

## Symptom

Without a fault, a write ended as indeterminate, and its error named a member's refusal for space. Simulator seeds 110327048 and
110626005 of 965defd show it.

## Cause

Space was not the cause. The message traces of both seeds agree:

1. Two members stage the block. The third refuses it, and refuses the accept too, which starts the write's deadline.
2. Each call waits 50 to 70 ms in a window of one request, and a relocation of the third member raises the group epoch twice. Each time
   the write starts again at its first phase.
3. The schedule's timeout of 200 ms passes. The next refusal by the third member aborts the write, while both reserving members
   are granting every call and the last ones are in flight.

With the default of 60 s, an overloaded write with one member down or full could get `EIO` in the same way.

The first guess was that a reserving member had stopped voting in the new epoch. In both seeds the leaving member was the one without
a reservation. That case remains possible: the write then uses the reserve of the other members, and retries until its deadline.

## Fix

After the deadline, a write fails only when a round has lost its majority. Until then it waits for the calls in flight, without repeating
failed ones, and follows a new group epoch.

## Test

`write_deadline::completes_write_*` in the simulator; both fail without the fix. The seeds depend on the commit.

## Cost

A write without a quorum can fail one call timeout, 5 s, after its deadline.
