# A transfer back, or after the source's restart, refuses the running guest

Found by an independent model-run test of the NBD clients. It is open, and consists of two gaps in [the fix for a second transfer](second-transfer-refuses-running-guest.md).

## Symptom

A guest has migrated and not yet written, and a reader remains on the source. Its write gets `EPERM` after a transfer back to the source,
or after a transfer to a third gateway if the source has restarted.

## Cause

A transfer to the source counts as the withdrawal of the first one, so `release_migrated_source` is skipped. After a restart the volume has no holder that could
confirm that its writing handles are closed, and the ended session's record still counts as the writer's because of the reader.

## Why it is open

No fix was attempted, for lack of time. A fix must still let a withdrawal refuse the destination of a failed migration, and must not demote an idle writer that has yet to reconnect.

## Test

`tests/bugs/clients/second_transfer_refuses_running_guest.py` with `--back` and with `--restart`; both are expected failures.
