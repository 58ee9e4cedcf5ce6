# Slow disks prevent every election

Found by an independent model-run test.

## Symptom

With 300 ms per sync, the controllers elected no leader. One follower with 600 ms sufficed, after `maintenance check` had approved the stop of the leader.

## Cause

The election timeout included the syncs of the candidate and of its voter, so the next term began before a vote had arrived. The simulator's controller disks were never that slow.

## Fix

A controller neither requests nor grants a pre-vote while its own disk delays a vote or a reply to the leader. Storing that a candidate has won, and purging the log, no longer block Raft.
A disk that is too slow for a commit counts as hung. [The options](../controller-elections.md) have the figures.

## Cost

On a disk with over 500 ms per transaction, a controller stores its witnesses of the others within about 5 s instead of 1 s.

## Test

`elects_leader_on_slow_disks` and the other tests in the simulator's `controllers.rs`, and `tests/bugs/controllers/slow_disk_prevents_election.py`.
