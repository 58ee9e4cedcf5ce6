# A gateway that was once fenced refuses a returning guest

Found by an independent model-run test of the clients. No release has it.

## Symptom

A snapshot fenced a gateway that was cut off. Its guest moved, migrated back, and first wrote on the source during that migration. The destination got `EPERM` for every write.

## Cause

The gateway had never released its attachment, so it took the source's for a takeover, which made every older handle stale.

## Fix

Such a takeover applies only to the handles that were open during the fenced attachment. A later handle is stale if the controllers displace its session, like any reader's.

## Test

`completes_transfer_to_client_that_was_fenced_before_it_opened_destination` in `qblock-sim`.
