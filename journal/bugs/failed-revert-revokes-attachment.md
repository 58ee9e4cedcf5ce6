# A forced revert that "has not run" has revoked the ID

Found by an independent model-run test. Fixed.

## Symptom

With two nodes down, a forced revert failed with `unavailable` and "the command has not run". The guest's ID was revoked.

## Cause

The first step of a forced revert stops the writer, and the second needs a fence in every group. The error reported the first step only if it had locked a claim.

## Fix

Every failure after that step says that the writer is stopped and the data is not reverted, with the code `outcome_unknown`. A committed command whose fence fails for want of a leader had the same mistake, and now has that code too.

## Test

`tests/bugs/migration/failed_revert_revokes_attachment.py`.

## Cost

The step is recognized from the entry. After an earlier forced detach whose fence is unresolved, a revert that has changed nothing therefore also reports `outcome_unknown`.
