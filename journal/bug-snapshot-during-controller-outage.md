# Snapshot during controller outage

Found by three independent model-run tests of 965defd.

## Symptom

If the controllers failed during a snapshot, the attached volume's writes got `EIO` until they returned.

## Cause

The holder gave up its epoch when it had drained its writes, whether or not a leader still existed to issue the next one.

## Fix

After the drain, the holder first has the leader confirm itself, and otherwise keeps its epoch. A hand-over does the same. Keeping the epoch only if no request was sent would miss a partition.

## Cost

A seal or hand-over holds up writes for one more round trip to the leader.

## What remains

The controllers can still fail between that confirmation and the reply to the renewal. The holder cannot tell a lost request from a lost reply, and after the latter a write in its old epoch would change a
committed snapshot. A seal in two phases, which records the snapshot only after the holder has changed its epoch, would close that window. It was not built.

## Test

`tests/bugs/history/snapshot_during_controller_outage.py`; `fencing::keeps_writing_when_controllers_fail_after_requesting_seal`.
`fencing::keeps_writing_when_controllers_fail_during_renewal` is an expected failure.
