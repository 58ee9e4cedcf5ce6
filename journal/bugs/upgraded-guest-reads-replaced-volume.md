# A client that has been idle since the upgrade reads another volume of its export's name

[The review of late writes](../review-of-late-writes.md) has the present state and tests.

Found by an independent model-run test of the clients, in three forms. The first is fixed.

## Symptom

A client connected under 0.2.0 or 0.1.0, and sent no request between the upgrade and the last of these events.

| Event | Effect |
| --- | --- |
| After the upgrade, its volume is deleted with `--force` and the name is reused | It read the new volume. Its writes were refused |
| The same happens before the upgrade | It reads the new volume, and after an upgrade from 0.2.0 it can overwrite it |
| Its snapshot is deleted and the name is reused | It reads the new snapshot |

## Cause

A gateway recognizes a reused name by the client's file, and the earlier releases wrote none.

## Fix

The catalog lists the sessions that had a deleted or renamed volume open, with its name. If such a session of this gateway has left no files, the gateway refuses
every request for that name from a process that started before the session's end, and from every client that it cannot identify.

## Cost

Until `volume unlock`, a TCP or proxy client, or an older process, cannot read the new volume through that gateway. The controllers already refused that gateway's writes.
This also applies to the session that stands for a timed-out TCP connection, and after the loss of `nbd-clients/`.

## What remains

The earlier releases kept no record of a deleted volume's users, or of the name of a client's snapshot. In the other two forms the gateway therefore sees the same events as
for an old process that opens the name for the first time. It could refuse every process that predates the upgrade on every snapshot and every volume whose name
may have been reused, but that includes the rightful guests, which must continue. Refusing only snapshots that were created after the upgrade
would cover part of the third form, and would refuse every long-running backup process. That was not tried, for lack of time.

The changelog has the upgrade step: stop those clients.

## Test

`tests/bugs/clients/upgraded_guest_reads_replaced_volume.py`, also with `--tcp`. With `--early` or `--snapshot` it is expected to fail.
