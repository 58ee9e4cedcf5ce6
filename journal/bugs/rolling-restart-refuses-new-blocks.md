# A rolling restart refuses new blocks

Found by an independent model-run test of 2ae8581.

## Symptom

Six nodes in three racks were 47% full. `maintenance check` succeeded and one node stopped for 15 s. New blocks got `ENOSPC` after 9 to 11 MiB.

## Cause

That commit kept the space for a down node's copies whenever they fit. The other node of the rack barely had that space, so almost none was left for new blocks.

## Fix

The commit is undone: the space is kept only with a quarter to spare. The controllers cannot distinguish a restart from a loss before the grace period ends.

## Test

`tests/bugs/pressure/rolling_restart_refuses_new_blocks.py`.

## Cost

[The earlier bug](no-space-for-missing-copies.md) is open again below that margin. It needs a lost node and a cluster that fills during the grace period, and loses no data.
