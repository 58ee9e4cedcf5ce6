# A dirty bitmap omits the blocks that a group rebuild changed

Found by an independent model-run test of b1461b5. 965defd has it too.

## Symptom

After a `group rebuild` that lost writes, 48 of 64 blocks of every later incremental backup differed from its snapshot.

## Cause

The rebuild changes sealed layers, and a bitmap lists only the records of the layers between two snapshots.

## Fix

The command that begins a group's rebuild also sets `rebuilt_layer_id` in every volume with a snapshot. A bitmap whose earlier snapshot is
below that layer marks every block.

## Cost

The next incremental backup of each volume copies all of it. Marking only the stripes of rebuilt groups would need a set of groups for
each snapshot. A volume's entry grows by at least one byte.

## Test

`tests/bugs/recovery/bitmap_omits_rebuilt_blocks.py`, which failed before the fix.
