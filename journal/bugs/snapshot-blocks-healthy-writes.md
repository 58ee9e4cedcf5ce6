# Snapshot blocks healthy writes

Found by an independent model-run test of 965defd.

## Symptom

A failed snapshot blocked writes to healthy groups for 50 s, and blamed the controllers.

## Cause

The seal waited without a limit for a write that had no quorum, and later writes queued behind the seal. The leader reported its own wait as a missing leader.

## Fix

A drain ends after 10 s. The holder then declines the seal, and the command fails with the nodes that do not answer the holder. The controllers repeat their request each second, so all repetitions share one deadline.

## Cost

Other writes still wait for those 10 s. A snapshot fails if a running write takes longer, where the limit was 15 s.

## Test

`tests/bugs/backup/snapshot_blocks_healthy_writes.py`; `fencing::fails_seal_of_stalled_holder_and_lets_its_other_writes_continue`.
