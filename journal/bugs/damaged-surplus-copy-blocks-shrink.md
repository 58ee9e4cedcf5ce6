# Damaged surplus copy blocks shrink

Found by an independent model-run test.

## Symptom

A damaged surplus copy kept a node's files above a lowered quota indefinitely.

## Cause

Shrinking moves a block by reading it. Nothing repairs a surplus copy, and demotion stops at low water.

## Fix

A surplus copy that cannot be read for a move of its slot or row is dropped.

## Test

`damage::shrinks_to_lowered_quota_despite_damaged_surplus_copy` in `crates/qblock-store/tests/store/`; `tests/bugs/pressure/damaged_surplus_copy_blocks_shrink.py`.

## Cost

None.
