# A guest cannot migrate after a destination's crash, or with a read-only disk that has an ID

Found by independent model-run tests. Fixed.

## Symptom

1. The destination crashed during a migration. Every later migration was refused as ambiguous, although the guest kept writing on the source.
2. A disk with an ID and `<readonly/>` was refused in the destination's handshake.

## Cause

1. A silent destination counted as a possible source.
2. The hook skipped read-only disks, but an ID is valid on one gateway for reads too.

## Fix

1. A completed migration ends the source's process. While the source has a connection and the destination has none, the transfer is redirected.
2. The hook transfers every disk with an ID.

## Test

`tests/bugs/migration/crashed_destination_blocks_migration.py`, `redirects_requested_transfer_from_silent_destination_while_source_has_connection` and `lists_only_disks_that_can_be_volumes`.

## Cost

None. Two running copies on both gateways of a pending transfer were already outside the guarantee.
