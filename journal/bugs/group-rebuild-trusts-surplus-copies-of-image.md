# A group rebuild trusts the unchecked surplus copies of an image

This describes the rebuild that guessed. [Losses](../losses.md) have replaced it and its evidence: these blocks now give `EIO` until the operator accepts them.

Found by an independent model-run test of recovery. 0.2.0 has it too. It is open, and no fix was attempted.

## Symptom

A drained node misses a discard and its purge, is imaged before it can check its surplus copies, and joins the group again. After it has returned to that image
and another member has lost its disk, `group rebuild` restored 64 of 64 purged blocks beside the intact member.

## Cause

By the code, it is that of [the image of a restored node](group-rebuild-trusts-image-of-restored-node.md): `CopyAge::from_lost_member` dates every copy by the image's
`boot_revision`, also in groups of which the image was no member.

## Test

None in CI. The script that found it failed in 8 of 8 runs, but took over 40 s under load.
