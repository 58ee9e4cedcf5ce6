# A controller rebuild undoes what a reply has confirmed

Found by an independent model-run test. The case of holds, drains, quotas and unlocks was a documented limit.

## Symptom

After the loss of all controllers, a rebuild undid a successful `upgrade finalize`, or a move to the trash whose repeated `DELETE` had got 404.
It could undo a drain, quota change or unlock that had exited with 0, and it always ended the maintenance holds.

## Cause

A rebuild finds only what two members of one group have stored. Most commands wait for that, but each kind of reply decided by itself whether to.
The finalization and the API's refusals never did, four commands only warned, and no node knew the holds.

## Fix

No reply confirms a change that no group has stored.

- Every command fails with `ChangeNotStored`. The change is in effect all the same, so these commands still repair a cluster without a majority.
- `Admin::store_leader_state` sends one group all that it lacks. The finalization and its repetition call it. So does the API, before it answers
  any change with `not_found`, `already_exists` or 412, which a client takes for the success of its earlier attempt.
- From cluster version 5 on, the cluster state has the holds. After a rebuild they end by the wall clock.

Reads, and the command line's refusals with exit status 1, still show the leader's state.

## Cost

While no group has a majority, the four commands fail after 10 s instead of warning after 5 s, and those API requests get 503.
Otherwise such a refusal takes two more calls to three nodes. Each start and end of a hold issues a revision.

## Test

`stored_commands::*` of the simulator's `membership` tests, and `tests/bugs/upgrade/repeated_deletion_is_undone_by_rebuild.py`.
