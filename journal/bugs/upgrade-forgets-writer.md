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

An independent model-run test of failover found two more paths to the same overwrite:

- A write that waited for the first leader had passed the gateway's check before the displacement, and `writer_epoch` does not change.
  A stamp now also fails if a session of the client's name was displaced after its arrival. Raising `writer_epoch` would refuse the right guest's waiting write too.
- 0.2.0 drops a dead gateway's record at a failover and records no clients, so nothing kept the volume open for an idle writer. Its converted record now refuses
  other gateways while its own gateway runs, until that gateway attaches or closes the volume. `Unobservable` was rejected, because no report would ever end it.

## Cost

If the writer was fenced, or its `Detach` precedes the leader's snapshot, every guest of such a volume needs a restart or `volume unlock`.

If the writer stops without reconnecting after the upgrade, a guest on another gateway needs `volume unlock` or `volume transfer`.

## An unknown idle writer

An idle writer that was unknown excluded no other guest. After 0.2.0, the only gateway with a record now counts as the writer.
0.1.0 has no records, so its holder, or the sender of the last clean `Detach` in the log, gets one. That ends with an attachment, a transfer or `volume unlock`,
of which a guest on another gateway needs one even if the writer had stopped long before the upgrade.

## What remains

0.1.0 keeps nothing of a clean attachment that precedes its controllers' snapshot, and nothing of a fenced guest. Blocks have an epoch but no writer's name, and its gateways
have no files. Two clusters in which the stale and the current guest have exchanged gateways therefore have equal states, and both guests send the same requests.
No rule can admit only the current one. Refusing both would stop every guest of every upgraded cluster until `volume unlock`, and was rejected.

## Test

`displaces_every_gateway_of_format_version_2_except_known_writer` and `excludes_other_writers_after_upgrade_until_gateway_attaches_again` in `qblock-controller`;
`refuses_write_that_arrived_before_displacement_of_earlier_session` in `qblock-sim`. `tests/bugs/clients/upgrade_exposes_idle_writer.py` upgrades from 0.1.0; with `--stop` it shows what remains, and is expected to fail.
CI has no binary of 0.2.0.

## Review

An independent model-run review upheld the argument for two idle guests of which the stale one writes first. It does not cover the expected failure, `--stop`, in which
the current guest has attached since the upgrade, so the states differ. On the Unix socket, a gateway could refuse a process that started before the upgrade once another
gateway has attached. `predecessors.rs` already compares such start times.
