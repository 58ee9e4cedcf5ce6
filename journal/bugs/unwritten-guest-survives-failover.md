# A guest that has not written survives its failover

Found by an independent model-run test of the clients. 0.2.0 has it too.

## Symptom

A guest had booted or migrated, and only read. After its failover it took the volume from its replacement and overwrote data. Its gateway had
been paused for less than 4 s, had died before a recent election, or had not reported the open. A forced detach also missed it.

## Cause

An attachment displaced only the sessions that had a record and counted as silent at that instant, and only that cancelled a transfer.
A forced detach omitted a transfer's destination while there was a holder.

## Fix

- An attachment displaces every other gateway's readers, except a transfer's destination. A new leader first waits until each has contacted it or is silent.
- A transfer ends when a gateway attaches that did not have the volume open at the time of the permission.
- A late report displaces its session if another gateway's attachment or a forced detach has followed the open. A client sends that report before it attaches.
- A forced detach locks the holder, the recorded writers and the destination. On a multi-attach volume, that is every writer.

## Cost

A connection that predates another gateway's attachment can no longer write after that one has left. `volume transfer` must follow the guest's start.
An attachment within 4 s of an election can wait for that long.

## A restart before the report

If the gateway restarted before it had reported the open, the stale guest could write once its replacement had stopped.

The [client's file](../clients-of-ended-sessions.md) now marks an open without the leader. The next process reports it once, with the effect of a late report, and that
client's writes wait for the result. Like any record of an ended process, the new one keeps the volume open until a write or `volume unlock`.

## Test

`failover_after_election.py`, `unreported_destination_survives_failover.py` and `forced_detach_misses_destination.py` in `tests/bugs/clients`.
The second also runs with `--restart --stop`, on both transports.
