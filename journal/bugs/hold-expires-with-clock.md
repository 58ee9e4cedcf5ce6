# Hold expires with the next leader's clock

Found by an independent model-run test of 965defd.

## Symptom and cause

A maintenance hold of one hour ended at once when a controller whose clock was ahead became the leader. A hold stored its end
on the wall clock of the leader that created it.

## Fix

The controllers replicate the remaining seconds. The leader counts them down on its monotonic clock and commits them every 10 s.
A hold of an earlier release is converted once, with the wall clock.

## Cost

One commit per 10 s during a hold. Each change of leader extends a hold by up to 10 s, and by the time without a leader.

## Test

`tests/bugs/access/hold_expires_with_clock.py`.
