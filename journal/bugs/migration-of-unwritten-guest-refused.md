# Migration of unwritten guest refused

Found by an independent model-run test of this release's fixes; 0.2.0 does not have it.

## Symptom

A gateway restarts under an idle guest, which then migrates twice without a write in between. A write of the running guest gets `EPERM`.

## Cause

By reading the code, the ended session keeps its `Writer` record. On a migration back, `list_writer_sessions` takes the destination
for that writer. On a migration onward, `mark_transfer_sources` marks only that record, so a destination that restarts is displaced.

The same record caused more bugs, found by an independent model-run test of the clients:

| Symptom | Script |
| --- | --- |
| After a failover to the source, the destination's stale guest overwrote data | `migrated_guest_survives_failover.py` |
| A forced detach locked only the gateway that the guest had left | `forced_detach_misses_migrated_guest.py` |
| A second forced detach locked only the writer that was already locked, which now does not count | `unwritten_guest_is_overlooked.py` |
| A completed migration displaced the ended session, which refused later guests | `tcp_migration_refused_after_restart.py`, `reimaged_volume_is_locked.py` |

## Fix

An ended session's record is **superseded** once a later session of its gateway closes the volume, or runs at a transfer. It still prevents
a deletion, but no longer shows where the guest runs. A source's attach does not ask the destination, and a completed transfer from a running gateway removes its ended sessions' records.

## Cost

A forced detach can lock both gateways of a migration, and a repeated one locks the readers. If a TCP guest is idle from its gateway's restart until after the transfer, and then writes
while a session of the destination is silent, the destination needs `volume unlock`.

## Test

`tests/bugs/clients/migration_of_unwritten_guest_refused.py`, also with `--onward`, `--cold` and `--tcp`, and the scripts above.
