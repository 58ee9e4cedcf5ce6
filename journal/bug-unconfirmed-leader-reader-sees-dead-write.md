# Unconfirmed leader lets a reader see a dead write

Found by an independent model-run test of this release's fixes; 0.2.0 does not have it.

## Symptom

After a restart of the controllers with two nodes of another group down, a reader read a block, and then a dead gateway's write to it.

## Cause

A leader that awaits [the nodes' confirmation](bug-rolled-back-controllers-reuse-volume-id.md) refuses polls and
`FenceSilentHolder`, so readers behave as [without a leader](bug-leaderless-reader-sees-dead-write.md).

## State

Open, without an attempt. The confirmation stays, because the bug that it fixes loses volumes.

## Test

`tests/bugs/clients/unconfirmed_leader_reader_sees_dead_write.py`.
