# A failed write blocks a read

Found by an independent model-run test of the core. 965defd has it too.

## Symptom and cause

One node was down and its row grants were spent. A write over a snapshot's block got `EIO` in a partition, which ended while the controllers were down.
Reads of that block through the same gateway then gave `EIO`. The gateway first resolves its failed write, whose `Prepare` needs a row; its only fallback, a new attachment, needs a leader.

## Fix

The script fails at b1461b5 and passes from 9415452, without a change for this bug. The likely fix is 5457d7a, which keeps a silent client's reservations; that was not bisected.
The fallback still needs a leader. An attempt to reach it, by restarting both other nodes during the partition, passed 3 of 3 runs.

## Cost

None, since nothing was changed for this bug.

## Test

`tests/bugs/history/failed_write_blocks_read.py`.
