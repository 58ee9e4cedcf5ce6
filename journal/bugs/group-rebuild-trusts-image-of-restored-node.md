# Group rebuild trusts the image of a restored node

This describes the rebuild that guessed. [Losses](../losses.md) have replaced it and its evidence: these blocks now give `EIO` until the operator accepts them.

Found by an independent model-run test of the recovery tools, on 68c7ea6a. 965defd has it too. Open.

## Symptom

A member was restored from an image that preceded a purged discard. Its next image was taken before it had rejoined. After the rejoin, another member lost its disk, and the node was
restored from that second image. Beside the intact member, `group rebuild` restored 64 of 64 discarded blocks.

## Cause

`handle_rollback` journals the highest revision of the image as the [age of all its copies](group-rebuild-overrides-survivor-discard.md). The groups that the node had not
rejoined still have the content of the first image.

## Proposed fix

Keep the earlier image revision for each group that the image's incarnation had not joined. That needs a revision for each group: a single lower one would make the
rebuild ignore acknowledged writes in the groups that the node had rejoined. It was not attempted, for lack of time to test that side.

## Test

`tests/bugs/recovery/group_rebuild_trusts_image_of_restored_node.py` is an expected failure.
