# Controller snapshot slow link

Found by an independent model-run test of 965defd.

## Symptom

An empty controller never rejoins over a slow link, because each transfer of the Raft snapshot is aborted.

## Cause

The snapshot was one frame on the connection that probes and heartbeats share. They queued behind it, and their timeout closed
the connection. A large log entry, such as a rebuilt state, had the same 3 s to arrive as a heartbeat.

## Fix

Any request between controllers above 64 KiB gets its own connection, and its timeout grows by its transfer time at 64 kB/s.

## Cost

One TLS handshake for each such request.

## Test

`tests/bugs/transport/controller_snapshot_slow_link.py`. The controller votes after about 7 s and 15 MB.
