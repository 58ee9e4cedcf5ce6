# `controller rebuild` forgets a guest that has only read

Found by an independent model-run test of failover. Open.

## Symptom

The guest's gateway was down during the rebuild. A replacement wrote elsewhere and stopped, and the stale guest then overwrote its data. Release 0.2.0 does the same.

## Cause

`restore_open_records` has only the volume's entry, which names the writer and the displaced sessions but no reader. The replacement's attachment therefore displaces nobody.

## Options

Neither was attempted. Readers could be part of the entry, at the cost of a catalog revision for each open. Or a restarted gateway could report the
`admitted_epoch` of its earlier clients, so that the controllers recreate the missing records.

## Test

`tests/bugs/clients/rebuild_forgets_unwritten_guest.py` is expected to fail.
