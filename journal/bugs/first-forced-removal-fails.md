# The first forced removal fails

Found by an independent model-run test of b1461b5.

## Symptom

After a restart of all controllers with three members of a group gone, the first `node remove --force` fails after 12 s. The other removals
succeed, and the first node stays a member until its command is repeated.

## Cause

The leader [issues no revision](rolled-back-controllers-reuse-volume-id.md) while two members of a group are awaited. The first
command only ends the wait for its own node.

## Fix

After the 12 s, the leader commits `DeferRemoval`, which revokes the node and records its removal without a revision, and the command succeeds.
The record survives a restart. The first confirmed leader publishes the removal before any other command.

Committing the removal at once was rejected, because rolled-back controllers would reuse a revision that the other two nodes can hold.
An error that asked for a repetition did not make the command succeed.

## Cost

Until the confirmation, the nodes still have the removed node in their map.

## Test

`tests/bugs/recovery/first_forced_removal_fails.py`, which failed before the fix, and
`serves_after_restart_once_silent_members_are_removed_by_force`, which used to check the error.
