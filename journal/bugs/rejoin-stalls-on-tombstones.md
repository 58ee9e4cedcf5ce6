# Rejoin stalls on tombstones

Found by an independent model-run test of 965defd.

## Symptom

A replaced disk did not finish its catch-up when its groups held tombstones and its copies exceeded `write_limit`.

## Cause

The record table grew only into the slots that new blocks may take, although a replacement may fill the node up to `repair_limit`.

## Fix

While a node copies groups for a replacement, its table may grow up to `repair_limit`. Offers and R18 still count only slots; a tombstone takes a 385th of one.

## Test

`tests/bugs/pressure/rejoin_stalls_on_tombstones.py`, and `limited_space::rejoins_with_tombstones_above_write_limit`. The first version of that test
passed without the fix, because the groups with tombstones were copied before the node reached the limit.

## Cost

During a replacement, clients' tombstones can take that space too.
