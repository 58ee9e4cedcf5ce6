# Slow disks never end a replica set change

Found by an independent model-run test of b1461b5. The witness file caused it; 965defd tolerates twice the latency.

## Symptom

With syncs of 0.6 s, a dead node was never replaced. After a cancelled drain, groups kept two voters, so one stopped node gave `EIO`.

## Cause

A vote on the outcome needs two consecutive syncs, and the proposer waited for 1 s. Every later proposal timed out too.

## Fix

The vote has the ordinary call timeout of 5 s. The random delay between competing aborts was at most 1 s, which is less than one attempt on such disks. If a majority replied and the
change is still undecided, it is now up to four times the attempt's duration.

The other calls under `reply_timeout` wait for no sync, except a comparison that has just detected a rollback, and a purge that waits for log space. Both are repeated later.

## Cost

After a lost vote, the next attempt starts up to 4 s later.

## Test

`change::replaces_member_although_each_vote_exceeds_reply_timeout` in the simulator, which failed before the fix.
