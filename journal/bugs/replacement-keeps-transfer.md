# A replacement's first write keeps its predecessor's transfer

Found by an independent model-run test of the clients, in three forms.

## Symptom

A guest migrated, had not yet written, and was replaced. Its write was then applied over the replacement's data.

## Cause

A gateway that had the volume open before the permission counts as a possible source, so its `Attach` does not displace the destination. A later check of the handle corrects that.

| The replacement's gateway | Why the check missed it |
| --- | --- |
| Had an older reader, and the source had failed | The `Attach` cancelled the transfer after it had exempted the destination, so the check found no transfer |
| Had restarted under the earlier guest | The handle was its session's only one, for which the check was skipped |
| Restarted before the replacement's first write | A reconnected handle counted as older than every transfer |

## Fix

`attach_writer` first decides whether the transfer ends, and then whom it displaces. While a transfer is pending, every handle is checked before its first write.
A client's file has the revision of its first open, which a reconnected handle keeps.

## Cost

Two round trips for a source's first write during a migration.

## TCP guests

A restarted gateway took a TCP replacement from the idle guest's address for that guest's reconnection, so it kept the transfer. The gateway and the controllers see the same events
if the idle guest itself reconnects and writes during its migration. That was first left open; a review pointed out that refusing costs only availability.
Only a client whose process is known now keeps its earlier revision. The cost is `EPERM` for such a migrated TCP guest, [as after a reset](reset-source-cancels-transfer.md).

## Test

`failover_beside_reader_admits_destination.py`, `unreaped_source_keeps_transfer.py` and `reconnected_replacement_keeps_transfer.py` in `tests/bugs/clients`.
`unreaped_source_keeps_transfer.py --tcp` was an expected failure until that change.
