# An inspection makes an idle TCP guest cancel its own transfer

Found by an independent model-run test of the guests' migration. This release introduced it. It is open, and no fix was attempted.

## Symptom

A gateway restarts under an idle TCP guest, and another client of that address opens and closes the volume. The guest's next request is a write on the source
during its migration. Every write of the migrated guest gets `EPERM`.

## Cause

By the code, the other client takes the guest's `EarlierClient`. The guest's reconnection then gets a new `open_revision`, and counts as a replacement that follows the transfer.

## Test

`tests/bugs/clients/inspection_cancels_transfer.py` is an expected failure.
