# Write fails after group rebuild

Found by an independent model-run test of 965defd.

## Symptom

After `group rebuild`, a 4 KiB write changes the other 60 KiB of its block.

## Cause

A holder caches each block's version for its attach epoch, and sends small writes as patches of it. The rebuild replaced
versions without ending the epoch.

## Fix

The command first ends the attachment of each affected volume and of its clones (`FenceHolder`). The joining node fetches the
leader's catalog before it collects, so it refuses the old epoch even from a gateway that has not heard of this. Waiting for
the fence on a majority of every group was rejected: the lost groups have none.

The script passed 3 of 3 runs. Cost: one new attachment for each affected volume.

## Test

`tests/bugs/recovery/write_fails_after_group_rebuild.py`.
