# `fsck` skips moved groups

Found by an independent model-run test of b1461b5.

## Symptom

If all three members of a group moved during `fsck`, it verified nothing of that group and exited with 0: 48 of 512 blocks in one run.

## Cause

It refreshed the map only after a disagreement or for a missing member. Three former members agree, because none lists a record.

## Fix

It fetches the members' changes after every group, and checks the group again if its members have changed.

## Cost

One more round trip per group.

## Test

`checks_new_members_after_all_three_have_moved`.
