# A second source, or a time in the future, hides a stopped mirror

Found by an independent model-run test. The time in the future was found by reading.

## Symptom

Two sites mirrored a pool of one name into a third. When one mirror stopped, the pool stayed `ok`. A cycle that was recorded under a clock that ran ahead had a lag of 0 until that time.

## Cause

A pool had one record for all its mirrors, and the lag was a saturating difference.

## Fix

Each link has a record, the pool reports the most overdue one, and the lag is the absolute difference (M7). A mirror that stays stopped still counts as current while the clock passes within three intervals of such a record.

## Cost

See [the terms](../mirror-terms.md#cost). [The rules](../../docs/mirror-rules.md) define M1 to M7.

## Test

`reports_stopped_link_beside_running_one_and_time_in_future` in `qblock-sim/tests/client/mirror/`.
