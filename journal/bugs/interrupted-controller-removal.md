# Interrupted controller removal

A lead from a model-run reading of 965defd, reproduced by delaying the command's messages.

## Symptom and cause

`controller remove` removes the member and then revokes its certificate. After a kill between the two, the certificate stayed
valid, and a repetition failed with "no controller is named".

## Fix

The command also accepts the name of a controller that is no member but has reported to the leader, and revokes it. For any other name, the
error says how to revoke it, because a mistyped name must not be revoked for good.

Rejected: revoking first. The change of membership needs a majority of the old voters, which can include the revoked one.

## Cost

None.

## Test

`tests/bugs/recovery/interrupted_controller_removal.py`.
