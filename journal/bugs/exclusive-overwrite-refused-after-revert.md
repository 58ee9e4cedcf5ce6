# After a revert, overwrites of exclusive blocks got ENOSPC

Found by an independent model-run test of the core. 0.2.0 has it too.

## Symptom and cause

A volume was reverted to an earlier snapshot, which was then deleted. On a full cluster or pool, overwrites were refused for blocks that a later
snapshot had replaced with its own records. Gateway and node counted a payload as shared whenever its layer was in any snapshot's chain.

## Fix

A payload is shared only if a snapshot reads it. The node checks its committed records in that snapshot's chain. The gateway reads the records of
the nearest snapshot on each branch that a revert has left.

Cost: one more read per stripe and such branch, for a write that lacked space and for a large discard.

## Test

`tests/bugs/history/exclusive_overwrite_refused_after_revert.py`, also with `--pool`. Both failed before the fix.
