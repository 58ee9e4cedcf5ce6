# A failover to a retained attachment displaces nobody

Found by an independent model-run test of the clients.

## Symptom

A guest moved, its new gateway failed, and it was started on the first one within 30 s. The stale guest then overwrote its data.

## Cause

The new guest used the retained attachment, so no `Attach` ran.

## Fix

If a closed volume is opened with a leader, its first write detaches and attaches again. Without a leader the attachment continues, and [is renewed later](failover-skips-new-attachment.md).

## Cost

Two commits for that write, or 1 s if the leader has failed since the open.

## Test

`tests/bugs/clients/failover_to_retained_attachment.py`, also with `--cold`.
