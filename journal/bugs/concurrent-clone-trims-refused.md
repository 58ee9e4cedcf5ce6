# Concurrent clone trims refused

Found by an independent model-run test of the core; 965defd has the same cause.

## Symptom

On half full nodes of 256 MiB, 60 clones each trimmed their image of 128 MiB at once, and 51 to 57 got `ENOSPC`. Nothing was changed. One after the other, all succeed.

## Cause

Each trim stages a part of the granted rows, and so refuses the others. They retry in no order for 20 s, and the table does not grow for their demand.

## Fix

A node queues the refused discards that add over 32 keys, and lets only the one with the lowest first key claim rows. The others poll the queue without a timeout of their own.
A discard is not queued if its rows do not fit or a member is down, so the timeouts of refused ones do not add up.

| Attempt | Result |
| --- | --- |
| Precedence by age, with the deferred trims repeating all their stripes | 20 of 60 trims in 200 s on a loaded machine |
| Precedence by key, and a poll of one message | All 60 in 29 s. With latencies up to 200 ms, the simulator still refused 5 of 30, and 2 when they ran one after the other |
| The first in the queue also renews its demand for every grant | All 30. A sufficient grant had shrunk after 3 s, while another was still growing |

## Test

`tests/bugs/pressure/concurrent_clone_trims_refused.py`, and `layer_space::completes_concurrent_clone_discards_that_each_need_a_whole_grant`.

## Cost

Once one lacks rows, a node's large discards of shared blocks run one at a time. Continuous ones of older volumes can delay those of newer ones.
