# A request waits for an unrelated one in an unavailable group

Found by an independent model-run test.

## Symptom

One write waited for a group without a majority. A trim of 33 MiB in other groups then took 59 s, and on a multi-attach volume another gateway's write to a healthy group got `EIO`.

## Cause

Two barriers covered the whole volume. A large discard waited for all earlier writes and discards. A hand-over waited for every write that uses the attach epoch.

## Fix

A large discard waits only for the earlier requests that overlap it. One at a time still lists blocks, but during an outage each gives up that lock after 100 ms.

## The hand-over, which is still open

This attempt is `experiments/interrupted-writes.patch`. After 2 s, a hand-over interrupts the writes that have no majority, and no longer waits for the end of a large discard. An interrupted write waits for its group without the attach epoch.
If it has sent an accept, the epoch ends uncleanly, so the next stable read decides whether it took effect (R5). The write is then repeated under a new epoch, unless that could apply it twice:

| The block's record | Result |
| --- | --- |
| Not later than the interrupted epoch | Repeated. No other client has written the block since |
| Later, and the block has the write's data | Repeated, which changes nothing |
| Later with other data; or absent after a change of the group's epoch, which can have purged a tombstone | `EIO` |

A gateway that knows of the outage sends no accept and takes no epoch for such a write.

| Rejected by argument | Why |
| --- | --- |
| Fence the holder and fail its write | Two disks that hang for 20 s would give `EIO`, which [was a bug before](isolated-holder-blocks-multi-attach.md) |
| Always repeat the write | A reader could see it, then another guest's write, and then it again |
| Fail whenever another client has written the block | Cluster filesystems write different sectors of one block |

**It was merged, and then undone.** Two of the simulator's fixed schedules (378 and 1000000076) got its `EIO` after outages of 5 and 7 s, which the write had survived before. No promise allows that.
A reviewer also found that the repetition failed half applied on a full cluster. The patch has a fix for that, whose test does not fail without it. An attempt that keeps other writers off the interrupted blocks has not been made.

The attempt's costs:

- An interrupted write fails before its 60 s if another gateway writes the same bytes first, or the same block while no member has kept the accept.
- After an unclean end, each hand-over waits up to 2 s for the fence's push while the outage lasts.
- Multi-attach writes are not paced, because an interrupted write must have sent all its blocks.

## Test

`sim/client unrelated_requests::`, and `tests/bugs/stalls/request_waits_for_other_group.py`. Its `--multi-attach` case is an expected failure.
