# An absent reader displaces a migration's destination

Found by an independent model-run test of the [fix for a failover beside a reader](replacement-keeps-transfer.md), which had introduced it.

## Symptom

A reader had the volume open on a third gateway, which was stopped. A guest first wrote on its source during its migration, and then got `EPERM` on the destination.

## Cause

Without a writer, every gateway with a reader can be the transfer's source. An attachment took any silent one for the failed source, and ended the migration.

## Fix

The attachment of a possible source ends the migration only through a `Reattach`, which a handle sends if it was opened after the transfer.

## Cost

None is known.

## Test

`tests/bugs/clients/absent_reader_displaces_destination.py`, which got `EPERM` before the fix.
`failover_beside_reader_admits_destination.py --unwritten` checks that a replacement on the reader's gateway still displaces the destination.
