# A rebuild drops an attached volume, which still accepts writes

Found by an independent model-run test of b1461b5. 965defd has it too.

## Symptom

`volume create` succeeded with a warning while all nodes were down, and a guest attached. The controllers were lost, and their rebuild
omitted the volume. Later writes were acknowledged, and were gone after the gateway's restart.

## Cause

The command only warned. No process removed a volume that the rebuilt state lacked, and nodes accepted its old signed entry.

## Fix

- A command fails, and says that it has taken effect, unless two members of some group have stored its change. It used to ask one group;
  now it asks all after 1 s, so that one unavailable group fails nothing.
- A rebuild that has read a majority of every group records each identifier that it skips as deleted. Such a volume has no acknowledged
  write, because two members store an entry before they vote on it.
- A node that has a rebuild's fence refuses pushed entries of unknown volumes from before it. That covers the time after the last
  survey, and the rebuilds that delete nothing: those without a majority, whose unreachable nodes can hold acknowledged data, and those of
  a history without volumes, which must go on yielding to another one.

Removing such entries without a deletion was rejected: their blocks would stay on the nodes, and no code path expects them.

## Cost

Without any majority, a command takes 10 s instead of 5 s, and exits with 1. `node` commands, which must work then, only warn, as do holds,
transfers and unlocks. A rebuild skips twice as many volume identifiers, which suffices for about 180 rebuilds.

## Test

`tests/bugs/recovery/rebuild_drops_attached_volume.py`, which failed before the fix, and
`reports_success_only_if_some_group_has_stored_change`.
