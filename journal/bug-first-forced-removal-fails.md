# The first forced removal fails

Open. Found by an independent model-run test of b1461b5.

## Symptom

After a restart of all controllers with three members of a group gone, the first `node remove --force` fails after 12 s. The other removals
succeed, and the first node stays a member until its command is repeated.

## Cause

The leader [issues no revision](bug-rolled-back-controllers-reuse-volume-id.md) while two members of a group are awaited. The first
command only ends the wait for its own node.

## Attempts

The error now says what the command has changed, and that it must be repeated. Committing the removal at once was rejected, because
rolled-back controllers would reuse a revision that the other two nodes can hold. Committing it after the confirmation was rejected, because
a failed command would later revoke a node for good, also one that has returned. A command that takes several nodes would fix it.

## Test

`tests/bugs/recovery/first_forced_removal_fails.py` is expected to fail.
`serves_after_restart_once_silent_members_are_removed_by_force` checks the message.
