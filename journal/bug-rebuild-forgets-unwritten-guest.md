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

## Cost

Up to two names and a few session identifiers for each volume and rebuild. By the code, the file of a TCP guest that ended before the rebuild can require another `volume unlock`,
and the forgotten guest does not prevent an unforced revert or deletion while its gateway is down.

## Test

`tests/bugs/clients/rebuild_forgets_unwritten_guest.py`, which failed before the fix, and `refuses_only_unrecorded_guest_from_before_rebuild_on_other_gateway`.
