# A parent's copy gives a synchronized replica earlier content

Found by an independent model-run test of [the terms](../mirror-terms.md). They had introduced it.

## Symptom

The replica's snapshots were deleted after the handover, and an earlier snapshot was cloned at the source. The next cycle gave the replica that snapshot's content, and an unforced promotion succeeded.

## Cause

The copy of a parent kept the head only if the replica had a later snapshot, which a user can delete.

## Fix

The copy replaces only a head that is known to equal an earlier parent. The controllers also end the synchronization in every receive that replaces the head.

## Cost

The head of a parent outside the pool can stay at an earlier snapshot.

## Test

`keeps_head_of_synchronized_replica_without_snapshots_while_it_copies_parent` in `qblock-sim/tests/client/mirror/`.
