# A schedule takes the name of a snapshot that is being restored

Found by an independent model-run test of the operator's procedures.

## Symptom and cause

A chain of a schedule's snapshots was received into that schedule's pool. Between two streams, the schedule gave the partly restored volume a snapshot for the current period.
The latest backup had that name, so it was refused, and the name held older content.

## Options

| Option | Result |
| --- | --- |
| No name for a period that began before the volume existed | A new volume waits up to two periods for its first snapshot, also while a guest writes. It does not help an existing volume that receives increments |
| Rename the schedule's snapshot when the stream arrives | The name has the wrong content until then, and for good if the restore stops |
| No scheduled snapshot from a receive until the next writer | Chosen. It needs no clock, and loses nothing, because the received snapshot has the head's content |

## Fix

A stream's receive sets `VolumeEntry::is_unwritten_since_receive`, and the next writer other than a receiver clears it. Schedules skip such a volume. An independent test deleted the latest received snapshot, after which none had the head's content, so that deletion and a revert clear it too.
The field needs cluster version 5, so the bug remains until `upgrade finalize`.

## Test

`protection::schedules::takes_no_snapshot_of_received_volume_until_it_is_written` on real processes.
