# Queued large trims starve snapshots and hand-overs

Found by an independent model-run test of the clients. It was a regression of the rule that a snapshot waits for a large discard that makes progress.

## Symptom and cause

While one connection kept several trims above 32 MiB in flight, `snapshot create` took as long as that load (74 s), and another gateway's write to a multi-attach volume got `EIO`.
The drain waited for the running discard without holding a lock, and the next one always began before the drain's task ran.

## Fix and test

A waiting drain holds `discard_gate`, which each large discard passes before it begins. `tests/bugs/operator/queued_large_trims_starve_snapshot.py` shows both cases.
