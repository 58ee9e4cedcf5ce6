# Slow disks refuse overwrites

Found by an independent model-run test of the core; 965defd has the same cause.

## Symptom

On a full cluster whose disks took 0.8 s per write, 14 to 16 of 24 gateways got `ENOSPC` for one overwrite of 2 MiB.

## Cause

The overwrite share of a small node admits one such write at a time, and each waited for at most 60 s in total.

## Fix

The reply to a `Stage` has the number of slots that overwrites have freed. An overwrite's timeout restarts whenever it rises. New blocks keep the fixed timeout, because overwrites free nothing for them.

## Test

`pending_limits::completes_overwrites_of_many_clients_that_wait_for_each_other_beyond_quorum_timeout`. The original script takes three minutes, and is not in CI.

## Cost

One more field in a reply. The wait has no upper bound while other overwrites complete; the node's precedence for the longest wait is what ends it.
