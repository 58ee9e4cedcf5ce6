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
committed snapshot. A seal in two phases, which records the snapshot only after the holder has changed its epoch, would close that window. Three designs were examined by reasoning, and none was built:

| Design | Objection |
| --- | --- |
| Publish the new epoch first, and the snapshot after the holder's confirmation | If the reply is lost but a node learns of the epoch, the holder's writes in flight get `EIO` |
| The holder derives the next entry itself | Nodes drop the sealed layer's overwritten blocks unless that entry already names the snapshot, and they take no unsigned entry |
| The leader reserves the next entry and signs it for the holder alone, who continues with it or without it | It seems sound. But every fence must skip the reserved epoch and layer, every request that names it must complete the seal, and a delayed duplicate must not bind a later command to it |

A hand-over would keep its window in each of them, because the source cannot know whether the destination has attached.

## Test

`tests/bugs/history/snapshot_during_controller_outage.py`; `fencing::keeps_writing_when_controllers_fail_after_requesting_seal`.
`fencing::keeps_writing_when_controllers_fail_during_renewal` is an expected failure.
