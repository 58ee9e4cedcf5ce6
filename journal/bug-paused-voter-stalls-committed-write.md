# A voter that pauses before its commit mark stalls a write for 10 s

Found by an independent model-run test of the [durable commit marks](bug-forced-removal-gives-up-acknowledged-write.md), which cause it.

## Symptom and cause

`store_marks` awaits the silent voter for 5 s before its fallback read, and again after it. The write ended 6.4 s after its group had a majority again.

## Fix

Open; none was attempted. An earlier read alone would be unsafe, because a slow voter can answer it without its mark.

## Test

`tests/bugs/history/paused_voter_stalls_committed_write.py`, an expected failure.
