# Overlapping cycles stop a mirror until a resync

Found by an independent model-run test.

## Symptom

`--once` beside the service, or a cycle during an outage of the second site's controllers, left replicas that every later cycle refused as diverged.

## Cause

A cycle deleted the source's snapshot that the replica had just received, because its entry of the replica was outdated. The missing snapshot then counted as a divergence.

## Fix

Within a branch, only terms decide (M1). A cycle reads both leaders, waits for another's receive, and restarts after a refusal (M3).

## Cost

See [the terms](../mirror-terms.md#cost). [The rules](../../docs/mirror-rules.md) define M1 to M7.

## Test

`tests/bugs/mirror/concurrent_cycles_stop_mirror.py`, and `completes_overlapping_cycles_at_any_offset` in `qblock-sim/tests/client/mirror/`.
