# `controller rebuild` forgets a guest that has only read

Found by an independent model-run test of failover.

## Symptom

The guest's gateway was down during the rebuild. A replacement wrote elsewhere and stopped, and the stale guest then overwrote its data. Release 0.2.0 does the same.

## Cause

`restore_open_records` has only the volume's entry, which names the writer and the displaced sessions but no reader. The replacement's attachment therefore displaces nobody.

## Fix

For each rebuild, the entry records the first two gateways that have attached since, and the sessions that had records then. A restarted gateway refuses a client
that an unrecorded session admitted before the rebuild, once another gateway has attached or the volume was reverted. `volume unlock` ends that.

| Option | Why it was rejected, by reasoning |
| --- | --- |
| Readers in the entry | One revision for each open, which would also have to wait for the nodes |
| The restarted gateway reports the client | That report also comes without a rebuild, so it would undo an unlock. It misses a takeover once its own gateway has attached again |

## A deletion or revert under that guest

An unforced command waits for every known gateway, but the rebuild also lost their names. The cluster state now has a gateway table with those names, which the nodes store.
After a rebuild each gateway counts as stopped until it reports. Marking every volume as open until `volume unlock` would have needed no table, but one command for each volume.

A restarted gateway has no handle for an idle TCP guest. It repeats its report on such clients after a rebuild, and the controllers create the missing record unless
an attachment, revert or unlock has followed the rebuild. A command in the first moment after that gateway finds the rebuilt controllers can precede the report.

## Cost

One revision for each new gateway, which sends all names to every process.

Up to two names and a few session identifiers for each volume and rebuild. By the code, the file of a TCP guest that ended before the rebuild can require another `volume unlock`.

## Test

`tests/bugs/clients/rebuild_forgets_unwritten_guest.py`, and `rebuild_forgets_stopped_gateway.py`, also with `--tcp`, which failed before their fixes; `refuses_only_unrecorded_guest_from_before_rebuild_on_other_gateway`.
