# Partial trim exceeds pool quota

Found by an independent model-run test of 965defd.

## Symptom

Trims of 4 KiB in clones grew a full pool from 2 to 142 MiB, until volumes outside it got `ENOSPC`.

## Cause

The quota check exempted every edit of zeros, but zeros in part of a shared block store a new block.

## Fix

The check examines the planned records instead of the edits. It covers trims, write-zeroes and plain writes of zeros.

## Test

`tests/bugs/backup/partial_trim_exceeds_pool_quota.py`, and `pools::refuses_zeros_in_part_of_shared_block_of_full_pool`. An older test had asserted that such a discard succeeds.

## Cost

In a full pool, a trim that starts or ends inside a shared block gets `ENOSPC`, as on a full cluster.
