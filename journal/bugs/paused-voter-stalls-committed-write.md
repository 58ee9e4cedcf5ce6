# A voter that pauses before its commit mark stalls a write for 10 s

Found by an independent model-run test of the [durable commit marks](forced-removal-gives-up-acknowledged-write.md), which cause it.

## Symptom and cause

`store_marks` awaits the silent voter for 5 s before its fallback read, and again after it. The write ended 6.4 s after its group had a majority again.

## Fix

The fallback read is gone. One rule remains: two members must confirm a durable committed record. The writer repeats `CommitDurably` to each voter, and 1 s after the first
confirmation also asks the third member. It resolves the keys that a member reports as missing, which gives that member the record.

- An earlier read alone would be unsafe, because a slow voter can answer it without its mark.
- In the first version, a restarted member that still abstained reported its missing keys, and the resolution then waited 5 s for the paused voter. It now replies `Abstained`.

Cost: if a voter stops between its vote and its mark, that write takes 1 s and a resolution, even if the voter's connection fails at once.

## Test

`two_votes::stores_mark_on_returning_member_while_voter_is_paused` in the simulator, which took 10 s before, and `tests/bugs/history/paused_voter_stalls_committed_write.py`.
