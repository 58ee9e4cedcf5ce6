# The upgrade from 0.2.0 forgets a volume's writer

Found by an independent model-run test of the operator's tools.

## Symptom

A stale guest got `EPERM` under 0.2.0. After the upgrade's full stop, it took the volume from the running guest and overwrote its data.

## Cause

Format version 2 keeps nothing of an attachment after its `Detach`, so both gateways' records became those of readers.

## Fix

The first leader commits `FinishUpgrade` before other changes. For a volume that was open on several gateways, it displaces all but the last writer
and a transfer's destination. The writer is the holder, or the sender of the last clean `Detach` in the leader's log. If there is neither, all are displaced.

Two simpler designs were rejected. Recording the writer while the old log is replayed makes the controllers differ, because their snapshots are at different
positions; the command therefore carries the leader's evidence. Making every record a writer refuses the running guest too, and protects no idle one.

## Cost

If the writer was fenced, or its `Detach` precedes the leader's snapshot, every guest of such a volume needs a restart or `volume unlock`.

## Test

`displaces_every_gateway_of_format_version_2_except_known_writer` in `qblock-controller`. CI has no binary of 0.2.0.
