# Two unexplained errors in a recorded fault run

The first is explained below. The second was never diagnosed, and its mechanism has since been [replaced](../attachments.md). Found by an independent model-written checker of clients' requests, in a run of 240 s on 0b38e38 that began with an upgrade from 0.2.0.
It found no wrong or lost data in 682,897 checked ranges.

## Symptoms

- A write of zeros that was in flight during `group rebuild` got `EIO` after 9 s, with "the attachment was taken over or detached by force".
- After a stop of all processes, while 22 of 64 groups had no majority, a volume refused a new gateway's writes with `EPERM` for 4 s directly after `volume unlock`.
  The error named another gateway as the writer. No refusal followed a second unlock.

## The write during the rebuild

The write had sent its accepts and was waiting for its group's majority. The rebuild then ended the holder's attach epoch, as it must: the holder patches versions that it has cached, and a
[loss](../losses.md) needs a later epoch. A write that has sent an accept is never repeated under another epoch, so it failed as indeterminate, with the message for a fence. The 9 s were its wait for the rebuild.

No data is wrong: the block is doubtful afterwards. The same can hit a write to an intact group that is in flight at that instant. Repeating such writes would need an exception to that rule, and would still fail each
partial write to a rebuilt group. So [the procedure](../../docs/recover.md#loss-of-a-groups-majority) pauses the guests first.

## Test

`fails_write_that_waits_for_lost_group_and_serves_next_one` in `crates/qblock-sim/tests/client/group_rebuild.rs` gives the first symptom. The run of the second was not repeated, and its timing is not reproducible.
`commands::admits_new_guest_directly_after_unlock_that_follows_stop_of_all_processes_and_lost_majority` has its steps, with and without the old gateway, and passes under the present mechanism.
