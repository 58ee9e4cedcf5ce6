# A cycle renames a diverged volume before it refuses it

Found by an independent model-run test of [the terms](../mirror-terms.md).

## Symptom

One site was promoted by force and renamed its volume. The other had later writes and was demoted. The cycle failed, but had given that volume the new name.

## Cause

Names were assigned before the comparison of the head.

## Fix

A source of another branch gives its name only after that comparison.

## Cost

None is known.

## Test

`keeps_name_of_diverged_volume` in `qblock-sim/tests/client/mirror/`.
