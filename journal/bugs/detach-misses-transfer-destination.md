# A detach from a transfer's destination leaves the ID valid

Found by an independent model-run test of the clients. Fixed.

## Symptom

A guest of a multi-attach volume had migrated and not written since. `volume detach --gateway DESTINATION` reported success, and the ID still wrote through the source.

## Cause

The command selected attachments by their own gateway, which stays the source until the hand-over. It only ended the transfer.

## Fix

The destination selects the transferred ID. Without `--force`, both gateways must confirm that they have no connection.

## Test

`tests/bugs/migration/detach_misses_migrated_multi_attach_guest.py` and `lets_writers_of_multi_attach_volume_take_turns`.

## Cost

None.
